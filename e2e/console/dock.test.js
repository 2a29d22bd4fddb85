// The dock example's live board, in a browser.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { test } from "node:test";
import { photograph, press, shows, startBrowser, startSwarm } from "./harness.js";

test("the board follows bookings made elsewhere, and holds that expire", async (t) => {
  const swarm = await startSwarm(2);
  const browser = await startBrowser();
  t.after(() => Promise.all([browser.close(), swarm.close()]));
  async function openBoard(node, holdFor) {
    const dock = spawn(join(process.env.CONSOLE_SCRATCH, "dock"), ["--url", swarm.urls[node], "--listen", "127.0.0.1:0", "--hold-for", holdFor]);
    t.after(() => dock.kill());
    return browser.open(String(await once(dock.stderr, "data")).match(/http:\S+/)[0]);
  }
  async function hold(page, fields) {
    for (const [name, value] of Object.entries(fields)) await page.locator(`#hold [name=${name}]`).fill(value);
    await press(page, "Hold");
  }
  const here = await openBoard(0, "1h");
  const there = await openBoard(1, "5s");

  await hold(here, { ship: "Ada", slot: "1", crane: "7", tons: "250" });
  await shows(there, "#rows tr", /Ada17250depot-1held until/);
  await press(there, "Confirm");
  await shows(here, "#rows tr", "confirmed");
  await press(here, "Find");
  await shows(here, "output", "Ada");
  await hold(there, { ship: "Bea", slot: "2", crane: "7" });
  await shows(there, "#refusal", "taken");
  await hold(there, { crane: "8" });
  await shows(there, "#rows tr", "Bea");
  await photograph(there, "dock");
  await there.locator("#rows tr", { hasText: "Bea" }).waitFor({ state: "detached" });
  assert.equal(await there.locator("#rows tr").count(), 1);
  browser.checkFaults();
});
