import fs from 'node:fs'
import readline from 'node:readline'

export const readLines = file => readline.createInterface({ input: fs.createReadStream(file) })
