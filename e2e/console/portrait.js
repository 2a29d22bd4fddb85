// Takes the picture for the README: 24 real nodes at work, one rejoining on a slow link while two are still away.
//
//   CONSOLE_SCREENSHOTS=docs scripts/test-console portrait.js

import { randomBytes, randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { photograph, shows, startBrowser, startSwarm } from "./harness.js";

const [BACK, LATE, AWAY] = [4, 10, [17, 18]];
const swarm = await startSwarm(24);
const browser = await startBrowser();
const times = (n, make) => Array.from({ length: n }, (_, i) => make(i));
const connected = times(24, (i) => i).filter((i) => ![BACK, LATE, ...AWAY].includes(i));

let working = true;
async function work() {
  while (working) {
    const node = randomInt(4) === 0 ? LATE : connected[randomInt(connected.length)];
    await swarm.write(node, times(randomInt(5, 25), () => ["patch", `container/${node}/${randomInt(5000)}`, `{"seal":"${randomBytes(120).toString("base64")}"}`]));
    await sleep(20);
  }
}

try {
  await swarm.write(0, times(7, (i) => ["put", `booking/${i}`, '{"berth":3}']));
  await swarm.do("converge");
  await swarm.do("cut", [BACK]);
  await swarm.write(BACK, times(7, (i) => ["patch", `booking/${i}`, '{"berth":9}']));
  await swarm.write(0, times(7, (i) => (i < 3 ? ["delete", `booking/${i}`] : ["patch", `booking/${i}`, '{"berth":4}'])));
  await swarm.do("heal", [BACK]);
  await swarm.do("converge");
  await swarm.do("cut", AWAY);
  await swarm.do("compact", [...connected, BACK, LATE]);

  const page = await browser.open(swarm.urls[LATE], { viewport: { width: 1440, height: 1000 } });
  const worker = work();
  await sleep(25_000);
  await swarm.do("cut", [LATE]);
  await sleep(25_000);
  await swarm.do("compact", connected);
  await swarm.do("shape", [], { bytesPerSec: 600_000 });
  await swarm.do("heal", [LATE]);
  await shows(page, ".rejoin", "about");
  await photograph(page, "console");
  working = false;
  await worker;
} finally {
  await Promise.all([browser.close(), swarm.close()]);
}
