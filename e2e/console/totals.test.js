// Sorting the documents, and adding them up.

import assert from "node:assert/strict";
import { test } from "node:test";
import { press, shows, startBrowser, startSwarm } from "./harness.js";

test("documents are sorted once there is an index, and totals keep their digits", async (t) => {
  const swarm = await startSwarm(1);
  const browser = await startBrowser();
  t.after(() => Promise.all([browser.close(), swarm.close()]));
  await swarm.write(0, [
    ["put", "box/1", '{"customer":"acme","tons":0.1}'],
    ["put", "box/2", '{"customer":"bolt","tons":9007199254740993}'],
    ["put", "box/3", '{"customer":"acme","tons":0.2}'],
    ["put", "box/4", '{"customer":"bolt"}'],
  ]);
  const page = await browser.open(`${swarm.urls[0]}/#documents?prefix=box/`);
  await shows(page, ".list li:first-child", "box/1");
  await page.getByLabel("Sort by").fill("tons");
  await page.getByLabel("Descending").check();
  await press(page, "List");
  await shows(page, ".notice", "box-by-tons");
  assert.ok((await fetch(`${swarm.urls[0]}/v1/indexes/box-by-tons`, { method: "PUT", body: '{"prefix":"box/","fields":["tons"]}' })).ok);
  await press(page, "List");
  await shows(page, ".list li:first-child", "box/2");

  await page.getByRole("link", { name: "Totals" }).click();
  await page.getByLabel("Group by").fill("customer");
  await page.getByLabel("Sum of").fill("tons");
  await press(page, "Count");
  await shows(page, ".totals tbody tr:first-child", '"acme"20.3');
  await shows(page, ".totals tbody tr:last-child", "9007199254740993 (1 with no number)");
});
