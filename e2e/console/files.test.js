// Listing, downloading and erasing files.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { press, shows, startBrowser, startSwarm } from "./harness.js";

test("a file is listed, downloaded and erased", async (t) => {
  const swarm = await startSwarm(1);
  const browser = await startBrowser();
  t.after(() => Promise.all([browser.close(), swarm.close()]));
  for (const key of ["pay/slip", "visit/7/dent.jpg"]) assert.ok((await fetch(`${swarm.urls[0]}/v1/files/${key}`, { method: "POST", body: `bytes of ${key}` })).ok);
  const page = await browser.open(`${swarm.urls[0]}/#files`);
  await shows(page, ".files tbody tr:first-child", "pay/slip");
  await shows(page, ".files .foot", "holds 2 files");
  await page.getByLabel("Key prefix").fill("visit/");
  await press(page, "List");
  await shows(page, ".files tbody tr:first-child", "visit/7/dent.jpg");

  const [saved] = await Promise.all([page.waitForEvent("download"), press(page, "Download")]);
  assert.deepEqual([saved.suggestedFilename(), await readFile(await saved.path(), "utf8")], ["dent.jpg", "bytes of visit/7/dent.jpg"]);
  await press(page, "Erase");
  await press(page.locator("dialog"), "Erase");
  await shows(page, ".files .foot", "There are no files here");
  assert.equal((await fetch(`${swarm.urls[0]}/v1/files/visit/7/dent.jpg`)).status, 404);
});
