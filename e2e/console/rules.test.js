// The card of rules on the first page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { photograph, shows, startBrowser, startSwarm } from "./harness.js";

test("the first page shows whom a rule waits for, and its violations", async (t) => {
  const swarm = await startSwarm(3);
  const browser = await startBrowser();
  t.after(() => Promise.all([browser.close(), swarm.close()]));
  await swarm.do("cut", [2]);
  await swarm.write(2, [["put", "manifest/7", '{"tons":25}']]);
  const body = JSON.stringify({ prefix: "manifest/", require: { kg: { $type: "number" } } });
  assert.ok((await fetch(`${swarm.urls[0]}/v1/rules/manifests`, { method: "PUT", body })).ok);
  const page = await browser.open(swarm.urls[0]);
  await shows(page, ".rules tbody tr", /manifestsmanifest\/waiting for depot-30/);
  await photograph(page, "rules");
  await swarm.do("heal", [2]);
  await shows(page, ".rules tbody tr", /settled1/);
  browser.checkFaults();
});
