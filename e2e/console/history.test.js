// Reading and erasing a key's history.

import assert from "node:assert/strict";
import { test } from "node:test";
import { press, shows, startBrowser, startSwarm } from "./harness.js";

test("a key's records are shown and erased", async (t) => {
  const swarm = await startSwarm(1);
  const browser = await startBrowser();
  t.after(() => Promise.all([browser.close(), swarm.close()]));
  const put = async (path, body) => assert.ok((await fetch(`${swarm.urls[0]}/v1/${path}`, { method: "PUT", body, headers: { "Tideline-Actor": "the mate" } })).ok);
  await put("histories/manifests", '{"prefix":"manifest/","keep":"24h"}');
  await put("docs/manifest/7", '{"tons":20}');
  await put("docs/manifest/7", '{"tons":25}');
  const page = await browser.open(`${swarm.urls[0]}/#history`);
  await shows(page, ".history", "under manifest/ (for 24h)");
  await page.getByLabel("Key", { exact: true }).fill("manifest/7");
  await press(page, "Show");
  await shows(page, ".records tbody tr:last-child", "the mate");
  await shows(page, ".records tbody tr:last-child", '{"tons":25}');
  await press(page, "Erase");
  await press(page.locator("dialog"), "Erase");
  await shows(page, ".history", "No record of this key was found");
});
