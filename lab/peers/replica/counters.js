// Neither Yjs nor PouchDB has counters. Adding to a plain number would lose
// concurrent increments for no good reason, so both get the usual remedy: each
// replica keeps its own share in a field of its own, and a read adds them up.

export const shareOf = (field, replica) => `${field}@${replica}`

export const isShare = name => name.includes('@')

/** Returns the document that stored fields stand for. */
export function summed(fields) {
  const doc = {}
  for (const [name, value] of Object.entries(fields)) {
    const [field] = name.split('@')
    doc[field] = field in doc ? doc[field] + value : value
  }
  return doc
}
