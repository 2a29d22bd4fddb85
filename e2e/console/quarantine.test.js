// The quarantine's page acts on exactly what it shows, and what the operator confirmed.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { press, shows, startBrowser, startSwarm } from "./harness.js";

const [HOME, OTHER, AWAY] = [0, 1, 2];
let swarm, slow, quick;

/** Leaves an entry of the last depot's for each key. */
async function race(keys, op = "patch") {
  const editAll = async (node, ...edit) => {
    for (let i = 0; i < keys.length; i += 500) await swarm.write(node, keys.slice(i, i + 500).map((key) => edit.toSpliced(1, 0, key)));
  };
  await editAll(HOME, "put");
  await swarm.do("converge");
  await swarm.do("cut", [AWAY]);
  await editAll(AWAY, op, '{"tons":5}');
  await editAll(HOME, "delete");
  await swarm.do("heal", [AWAY]);
  await swarm.do("converge");
}

async function lapse(node, key, body) {
  assert.ok((await fetch(`${swarm.urls[node]}/v1/docs/${key}?ttl=1s&copies=3`, { method: "PUT", body })).ok);
  await sleep(1500);
  await swarm.do("compact");
}

const open = (address, browser = slow) => browser.open(`${swarm.urls[HOME]}/#${address}`);

before(async () => {
  swarm = await startSwarm(3);
  [slow, quick] = await Promise.all([startBrowser({ latencyMs: 600 }), startBrowser()]);
  await race(["booking/1", "booking/10"], "increment");
});
afterEach(() => [slow, quick].forEach((browser) => browser.checkFaults()));
after(() => Promise.all([slow.close(), quick.close(), swarm.close()]));

test("the picker names no depot that the list is not narrowed to", async () => {
  const page = await open("outcome");
  await page.getByLabel("Depot", { exact: true }).selectOption("depot-2");
  await page.getByLabel("Period").selectOption("6"); // its element becomes the quarantine's picker of depots
  await page.locator("nav a", { hasText: "Quarantine" }).click();
  await shows(page, ".bulk", "Select all 2");
  assert.equal(await page.getByLabel("Any depot").inputValue(), "");
});

test("a deleted key leads to its own entry, which is marked as an increment", async () => {
  const page = await open("documents?key=booking/1");
  await page.getByRole("link", { name: "This key has 1 entry in quarantine" }).click();
  await shows(page, ".entry tbody tr", "tons5 to add");
  assert.equal(await page.locator(".entry").count(), 1);
});

test("lapsed values are listed for every depot, and a retry ends on the latest", async () => {
  await lapse(OTHER, "hold/1", '{"ship":"OLD"}');
  await lapse(AWAY, "hold/1", '{"ship":"NEW"}');
  const page = await open("quarantine?reason=lapsed");
  await page.getByLabel("Select all 2").check();
  await press(page, "Retry selected");
  await press(page.getByRole("dialog"), "Retry");
  await shows(page, ".notice", "Retried 1 entry. 1 stay");
  assert.match(await page.locator(".entry td:nth-child(2) code").textContent(), /OLD/);
});

test("a list that a large roster cannot give whole says so", async () => {
  await lapse(AWAY, "hold/2", '{"ship":"Ada"}');
  const page = await open("swarm", quick);
  const { members } = JSON.parse(await swarm.read(HOME, "members"));
  const strangers = Array.from({ length: 600 }, (_, i) => ({ ...members[0], name: `far-${i}` }));
  await page.route("**/v1/members", (route) => route.fulfill({ json: { members: [...strangers, ...members] } }));
  await page.route(/node=far-/, (route) => route.fulfill({ json: { entries: [], next: null } }));
  await page.route(/node=far-7&/, (route) => route.fulfill({ status: 503, json: { code: "unavailable", detail: "out of touch" } }));
  await page.goto(`${swarm.urls[HOME]}/#quarantine?reason=lapsed&key=hold/2`);
  await shows(page, ".entry", "Ada");
  await shows(page, ".notice.warn", /may be missing.*far-7/);
});

test("a listing that fails does not say that nothing matches", async () => {
  const page = await open("quarantine");
  await shows(page, ".bulk", "Select all 2");
  await page.route(/reason=orphaned/, (route) => route.fulfill({ status: 503, json: { code: "unavailable", detail: "busy" } }));
  await page.getByLabel("Any reason").selectOption("orphaned");
  await shows(page, ".notice", "Busy");
  assert.equal(await page.getByText("No entry matches").count(), 0);
});

test("a prefix beyond the first listing is found, and only what was confirmed is discarded", async () => {
  await race([...Array.from({ length: 1049 }, (_, i) => `slot/${i}`), "slot/last"]);
  const page = await open("quarantine?key=slot/", quick);
  await shows(page, ".bulk", "Select all 1,000");
  await page.getByLabel("Key prefix").fill("slot/la");
  await shows(page, ".entry", "slot/last");
  await page.getByLabel("Key prefix").fill("slot/");
  await press(page, "Discard all that match");
  await shows(page, "dialog", "Discard all 1,050 entries");
  await race(["slot/late"]);
  await press(page.getByRole("dialog"), "Discard");
  await shows(page, ".notice", "Discarded 1,05");
  assert.deepEqual(JSON.parse(await swarm.read(HOME, "quarantine?prefix=slot/")).entries.map((e) => e.key), ["slot/late"]);
});

test("an edit is no rival of another depot's claim", async () => {
  await swarm.write(HOME, [["put", "crane/7", '{"ship":"Ada"}']]);
  await swarm.do("converge");
  const { version } = JSON.parse(await swarm.read(AWAY, "docs/crane/7"));
  await swarm.do("cut", [AWAY]);
  const page = await open("documents?key=crane/7", quick);
  await press(page, "Edit");
  await page.getByLabel("Document", { exact: true }).fill('{"ship":"Ada","note":"oil it"}');
  await press(page, "Save");
  await shows(page, ".notice", "Saved");
  assert.ok((await fetch(`${swarm.urls[AWAY]}/v1/docs/crane/7?ttl=1h`, { method: "PATCH", body: "{}", headers: { "If-Match": version } })).ok);
  await swarm.do("heal", [AWAY]);
  await swarm.do("converge");
  assert.deepEqual(JSON.parse(await swarm.read(HOME, "docs/crane/7")).quarantined, []);
});
