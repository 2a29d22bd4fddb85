// A thousand depots. The node is real, but its roster and voters are made up.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { photograph, press, shows, startBrowser, startSwarm } from "./harness.js";

const name = (i) => `depot-${i + 1}`;

function member(i) {
  const heard = (seconds) => new Date(Date.UTC(2020, 0, 1) - 1000 * seconds).toISOString(); // not the browser's time
  const well = { name: name(i), addr: `10.4.${i >> 8}.${i & 255}:7300`, voter: true, epoch: 6, state: "current", lag_seconds: (i % 17) / 50, last_heard: heard(i % 23), in_touch: true };
  if (i === 776) return { ...well, in_touch: false, epoch: 2, last_heard: heard(29 * 3600) };
  if (i >= 410 && i < 434) return { ...well, in_touch: false, epoch: 4, last_heard: heard(3 * 3600) };
  if (i >= 620 && i < 629) return { ...well, state: "rejoining", epoch: 3 };
  if (i === 880) return { ...well, alarm_codes: ["damage_found", "clock_wrong"] };
  if (i === 881) return { ...well, alarm_codes: [] };
  if (i % 211 === 100) return { ...well, lag_seconds: 12 };
  if (i === 999) return { ...well, state: "joining", epoch: 0, voter: false };
  return i === 55 ? { ...well, epoch: 5 } : well;
}

let swarm, browser, page;
const requests = [];

async function open(options) {
  const tab = await browser.open(`${swarm.urls[0]}/healthz`, options);
  const members = Array.from({ length: 1000 }, (_, i) => member(i));
  const status = { ...JSON.parse(await swarm.read(0, "status")), voters: members.filter((m) => m.voter).map((m) => m.name) };
  await tab.route("**/v1/members", (route) => route.fulfill({ json: { members } }));
  await tab.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await tab.goto(swarm.urls[0]);
  await shows(tab, ".verdict", "959 of 1,000");
  return tab;
}

before(async () => {
  swarm = await startSwarm(1);
  while (JSON.parse(await swarm.read(0, "status")).epoch.number < 6) await swarm.do("compact");
  browser = await startBrowser();
  page = await open();
  page.on("request", (request) => requests.push(new URL(request.url()).pathname));
});
afterEach(() => browser.checkFaults());
after(() => Promise.all([browser.close(), swarm.close()]));

const boxes = (tab, selector) => tab.locator(selector).evaluateAll((all) => all.map((e) => e.getBoundingClientRect().toJSON()));

test("all fit on one screen, with the worst named first", async () => {
  const tiles = await boxes(page, ".map .tile");
  assert.equal(tiles.length, 1000);
  assert.ok(tiles.every((box) => box.width >= 14 && box.right <= 1440 && box.bottom <= 900));
  assert.ok((await boxes(page, ".depots tbody tr"))[4].bottom <= 900);
  await shows(page, ".depots tbody tr:first-child", /depot-777offline2–29 h ago/);
  assert.deepEqual(await page.locator(".depots .chip").allTextContents(), ["×25 offline", "+1 joining", "↑9 rejoining", "‹1 behind", "~5 lagging", "959 current"]);
});

test("each shows its alarms, or that they are unknown", async () => {
  await shows(page, ".depots tbody tr:nth-child(42)", /depot-881current.*damage_found, clock_wrong/); // the first that is current
  for (const [depot, alarms] of [["depot-882", "none"], ["depot-883", "unknown"]]) {
    await page.getByLabel("Find a depot").fill(depot);
    await shows(page, ".depots tbody tr:only-child", new RegExp(`${depot}.*${alarms}`));
  }
  await page.getByLabel("Find a depot").fill("");
});

test("any one can be found by state, square or name", async () => {
  await press(page, "9 rejoining");
  assert.equal(await page.locator(".depots tbody tr").count(), 9);
  await page.locator(".map .tile").nth(899).click();
  await shows(page, ".depots tbody tr:only-child", "depot-900");
  await page.getByLabel("Find a depot").fill("-1000");
  await shows(page, ".depots tbody tr:only-child", "joining");
});

test("left open, it asks for nothing that costs a scan, and keeps the focus", async () => {
  assert.equal(requests.splice(requests.indexOf("/dev/links"), 1)[0], "/dev/links"); // once, when a depot was first picked
  for (let i = 0; i < 2; i++) await page.waitForRequest("**/v1/members");
  assert.deepEqual([...new Set(requests)].sort(), ["/metrics", "/v1/homes", "/v1/leaves", "/v1/members", "/v1/rules", "/v1/status"]); // zones, leaves and the reports of rules, like members, are a record each
  assert.equal(await page.evaluate(() => document.activeElement.value), "-1000");
  await page.getByLabel("Find a depot").fill("");
  await page.getByLabel("Find a depot").blur();
  await photograph(page, "console-1000");
});

test("it fits a phone, and the dark", async () => {
  const phone = await open({ viewport: { width: 390, height: 844 }, colorScheme: "dark" });
  assert.ok((await phone.evaluate(() => document.documentElement.scrollWidth)) <= 390);
  await photograph(phone, "phone");
  await phone.setViewportSize({ width: 1440, height: 900 });
  await photograph(phone, "dark");
});
