// A real swarm and a real browser. scripts/test-console builds what this runs.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import axe from "axe-core";
import { chromium } from "playwright-core";

const { CONSOLE_SCRATCH: scratch, CONSOLE_SCREENSHOTS: screenshots, CHROME } = process.env;
const binary = join(scratch, "tideline");
const PATIENCE_MS = 60_000;

export async function startSwarm(size, leaves = 0) {
  const dir = mkdtempSync(join(scratch, "swarm-"));
  const rig = spawn(join(scratch, "rig"), [binary, dir, size, leaves], { stdio: ["pipe", "pipe", "inherit"] });
  const lines = createInterface(rig.stdout)[Symbol.asyncIterator]();
  const answer = async () => (await lines.next()).value ?? assert.fail("the rig failed");
  const urls = JSON.parse(await answer());
  const tokenFile = join(dir, "tokens");
  return {
    urls,
    tokenFile,
    newToken: (role) => execFileSync(binary, ["token", "new", role, "--role", role, "--tokens", tokenFile], { encoding: "utf8" }).trim(),
    do(command, nodes = urls.map((_, i) => i), more = {}) {
      rig.stdin.write(`${JSON.stringify({ do: command, nodes, ...more })}\n`);
      return answer();
    },
    /** Documents are given and returned as text, so that the test cannot round a number either. */
    async write(node, edits) {
      const each = edits.map(([op, key, doc = "{}", claim = false]) => `{"op":"${op}","key":${JSON.stringify(key)},"doc":${doc},"if_absent":${claim}}`);
      const response = await fetch(`${urls[node]}/v1/batch`, { method: "POST", body: `{"edits":[${each}]}` });
      assert.ok(response.ok, await response.text());
    },
    read: async (node, path) => (await fetch(`${urls[node]}/v1/${path}`)).text(),
    async close() {
      rig.stdin.end();
      if (rig.exitCode === null) await once(rig, "exit");
    },
  };
}

export async function startBrowser({ latencyMs } = {}) {
  const browser = await chromium.launch({ executablePath: CHROME });
  const faults = [];
  return {
    /** Opens a tab. A script's error, a breach of the policy or a request to elsewhere is a fault. */
    async open(url, options = {}) {
      const page = await browser.newPage({ viewport: { width: 1440, height: 900 }, ...options });
      page.setDefaultTimeout(PATIENCE_MS);
      page.on("pageerror", (error) => faults.push(error.stack));
      page.on("console", (m) => m.type() === "error" && !m.text().startsWith("Failed to load resource") && faults.push(m.text()));
      page.on("request", (r) => new URL(r.url()).origin !== new URL(url).origin && faults.push(`fetched ${r.url()}`));
      if (latencyMs) await page.route("**/v1/**", (route) => sleep(latencyMs).then(() => route.continue()));
      await page.goto(url);
      return page;
    },
    checkFaults: () => assert.deepEqual(faults.splice(0), []),
    close: () => browser.close(),
  };
}

/** Waits until something that the selector matches shows the text. */
export const shows = (scope, selector, hasText) => scope.locator(selector, { hasText }).first().waitFor();

export const press = (scope, name) => scope.getByRole("button", { name, exact: true }).click();

/** Requires text to stand out as WCAG's level AA asks, in the light and in the dark, and may keep a picture. */
export async function photograph(page, name) {
  await page.evaluate(axe.source);
  const dark = await page.evaluate(() => matchMedia("(prefers-color-scheme: dark)").matches);
  for (const colorScheme of dark ? ["light", "dark"] : ["dark", "light"]) {
    await page.emulateMedia({ colorScheme });
    const { violations } = await page.evaluate(() => window.axe.run({ runOnly: ["color-contrast"] }));
    assert.deepEqual(violations.flatMap((v) => v.nodes.map((node) => `${node.html}: ${node.failureSummary}`)), []);
  }
  if (screenshots) await page.screenshot({ path: join(screenshots, `${name}.png`) });
}
