// The guide's recipe for keeping a copy with a watch, as it is printed.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { startBrowser, startSwarm } from "./harness.js";

const recipe = /```js\n(.*?)```/s.exec(readFileSync("../../docs/applications.md", "utf8"))[1];

// Each scan's answer is overtaken by a write, and by the event that tells of it.
const application = `
  window.copy = {};
  window.scans = 0;
  const show = (docs) => docs.forEach(({ key, doc }) => (copy[key] = doc));
  async function scanAgain() {
    const { docs } = await (await fetch("/v1/docs?prefix=crane/")).json();
    const told = new Promise((resolve) => watch.addEventListener("change", resolve, { once: true }));
    await fetch("/v1/increment/crane/1", { method: "POST", body: '{"moves":1}' });
    await told;
    window.copy = {};
    show(docs);
    scans++;
  }`;

test("a copy that follows the guide misses no write during a scan, nor after an outage", async (t) => {
  const swarm = await startSwarm(1);
  const browser = await startBrowser();
  t.after(() => Promise.all([browser.close(), swarm.close()]));
  await swarm.write(0, [["put", "crane/1", '{"moves":0}']]);
  const page = await browser.open(swarm.urls[0]);
  const expectAfter = async (scans) => {
    await page.waitForFunction((n) => window.scans === n, scans);
    assert.deepEqual(await page.evaluate(() => window.copy), { "crane/1": { moves: scans } });
  };
  await page.evaluate(`{ ${application}\n${recipe} }`);
  await expectAfter(1);
  await swarm.do("stop", [0]);
  await swarm.do("start", [0]);
  await expectAfter(2);
});
