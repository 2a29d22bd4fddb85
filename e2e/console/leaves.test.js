// Leaves on the first page, at an upstream and at a leaf.

import { test } from "node:test";
import { photograph, shows, startBrowser, startSwarm } from "./harness.js";

test("an upstream lists its leaves, and a leaf shows its link", async (t) => {
  const swarm = await startSwarm(1, 1);
  const browser = await startBrowser();
  t.after(() => Promise.all([browser.close(), swarm.close()]));
  const hub = await browser.open(swarm.urls[0]);
  await shows(hub, ".leaves tbody tr", /leaf-1alllinked here/);
  await photograph(hub, "leaves");
  const ship = await browser.open(swarm.urls[1]);
  await shows(ship, ".leaf dl", /Upstreamdepot-1/);
  await swarm.do("stop", [0]);
  await shows(ship, ".banner", "no upstream that is current");
  await photograph(ship, "leaf");
  browser.checkFaults();
});
