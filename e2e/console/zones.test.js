// The card of zones on the first page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { photograph, shows, startBrowser, startSwarm } from "./harness.js";

test("the first page shows each zone's home and state, and leads to its documents", async (t) => {
  const swarm = await startSwarm(3);
  const browser = await startBrowser();
  t.after(() => Promise.all([browser.close(), swarm.close()]));
  assert.ok((await fetch(`${swarm.urls[2]}/v1/homes/depot-3`, { method: "POST" })).ok);
  await swarm.write(0, [["put", "@home/depot-3/crane", '{"ship":"Ada"}', true]]);
  await swarm.write(0, [["put", "0/elsewhere"]]);
  const page = await browser.open(swarm.urls[0]);
  await shows(page, ".zones tbody tr", /depot-3depot-3open/);
  await swarm.do("cut", [2]);
  await shows(page, ".zones tbody tr", "unreachable");
  await photograph(page, "zones");
  await page.locator(".zones a").click();
  await shows(page, "main", "@home/depot-3/crane");
  assert.equal(await page.getByText("0/elsewhere").count(), 0);
  browser.checkFaults();
});
