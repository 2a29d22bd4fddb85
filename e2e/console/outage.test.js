// An operator's day, in order: a depot is cut off, works on, comes back, and
// leaves conflicts and quarantine entries to be cleared.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, afterEach, before, test } from "node:test";
import { photograph, press, shows, startBrowser, startSwarm } from "./harness.js";

const [HOME, OTHER, AWAY] = [0, 1, 2];
const BIG = "9007199254740993"; // the first integer that a double cannot hold
const HOSTILE = '<img src=x onerror="window.ran=1">';
const hostileKey = `../${HOSTILE}?#`;
const range = (n) => Array.from({ length: n }, (_, i) => String(i).padStart(2, "0"));
const bookings = range(45).map((i) => `booking/${i}`);

let swarm, browser, home, away, awayName;

before(async () => {
  swarm = await startSwarm(3);
  browser = await startBrowser();
  awayName = JSON.parse(await swarm.read(AWAY, "status")).node;
  await swarm.write(HOME, [
    ["put", "crane/7", '{"status":"idle","at":{"bay":1},"load":{"tons":1},"moves":5}'],
    ["put", "crane/8", '{"status":"idle"}'],
    ["put", hostileKey, "{}"],
    ...bookings.map((key) => ["put", key, '{"ship":"Aurora","berth":3}']),
    ...range(60).map((i) => ["put", `container/${i}`, '{"slot":"gate"}']),
  ]);
  await swarm.do("converge");
  home = await browser.open(swarm.urls[HOME]);
  away = await browser.open(swarm.urls[AWAY]);
});
afterEach(() => browser.checkFaults());
after(() => Promise.all([browser.close(), swarm.close()]));

const quarantined = async () => JSON.parse(await swarm.read(OTHER, "quarantine")).entries.map((e) => e.key);
const entry = (key) => home.locator(".entry", { hasText: key });
const dispute = (field) => home.locator(".dispute", { has: home.locator("h3", { hasText: field }) });
const choose = async (field, text) => {
  await dispute(field).locator(".choice", { hasText: text }).getByRole("button").click();
  await dispute(field).waitFor({ state: "detached" });
};
const confirmed = async (scope, button, verb) => {
  await press(scope, button);
  await press(home.getByRole("dialog"), verb);
};

test("a healthy swarm says that nobody is behind", async () => {
  await shows(home, ".verdict", "Nobody is behind");
  await shows(home, ".verdict", "No write is held back");
  assert.equal(await home.locator(".depots tbody tr").count(), 3);
  assert.equal(await home.locator(".banner").count(), 0);
});

test("the plots follow writes made elsewhere", async () => {
  let plotted = false;
  const seen = shows(home, ".plot .key", /swarm [1-9]/).finally(() => (plotted = true));
  while (!plotted) await swarm.write(OTHER, [["increment", "yard", '{"moves":1}']]);
  await seen;
  await shows(home, ".plot .key", "here 0/s");
  await shows(home, ".plot .key", /in [1-9]/);
  await swarm.do("converge");
});

test("an outage shows on both sides", async () => {
  await swarm.do("cut", [AWAY]);
  await swarm.write(AWAY, [
    ["patch", "crane/7", `{"status":"repairs","seal":${BIG},"at":{"bay":4,"row":2.50},"load":0}`],
    ["patch", "crane/8", '{"status":"repairs"}'],
    ["patch", hostileKey, `{"__proto__":{"a/b~":${JSON.stringify(HOSTILE)}}}`],
    ...bookings.map((key) => ["patch", key, `{"berth":9,"seal":${BIG}}`]),
  ]);
  await shows(away, ".banner", "This node is stale: it is cut off");
  await shows(away, ".verdict.warn", "Writes held only here48");
  await shows(away, ".depots tbody tr", /this nodeoffline\d+–just now/); // not a lag of 0
  await shows(home, ".verdict", `${awayName} is offline`);
  await shows(home, ".depots tbody tr:first-child", new RegExp(`${awayName}.*offline.*\\d+ s ago`));
  assert.equal(await home.locator(".banner").count(), 0);

  await swarm.write(HOME, [
    ["patch", "crane/7", '{"status":"loading","seal":1,"at":"workshop","load":{"tons":40}}'],
    ["patch", "crane/8", '{"status":"loading"}'],
    ["patch", hostileKey, '{"__proto__":{"a/b~":"plain"}}'],
    ...bookings.map((key) => ["delete", key]),
  ]);
  await swarm.write(HOME, [["put", "berth/1", '{"ship":"Aurora","until":"18:00"}', true]]);
  await swarm.write(AWAY, [["put", "berth/1", '{"ship":"Borealis","until":"21:30"}', true]]);
  await photograph(away, "stale");
});

test("the others compact without it, from the console", async () => {
  // Enough that cannot be compressed for the rejoin to be watched on a slow link.
  for (const i of range(30)) {
    await swarm.write(HOME, range(1000).map((j) => ["put", `manifest/${i}/${j}`, `{"scan":"${randomBytes(80).toString("base64")}"}`]));
  }
  const next = JSON.parse(await swarm.read(HOME, "status")).epoch.number + 1;
  await confirmed(home, "Compact now", "Compact");
  await shows(home, ".notice", `Epoch ${next} is committed`);
  await shows(home, ".chain .here", new RegExp(`^${next}.*2 depots`));
  await shows(home, ".chain li:nth-child(2)", "1 depot");
  await photograph(home, "outage");
});

test("the rejoin shows its progress, and ends", async () => {
  await swarm.do("shape", [], { bytesPerSec: 200_000 });
  await swarm.do("heal", [AWAY]);
  await shows(away, ".rejoin", /Fetching what differs.*Fetched[1-9][\d.]* [kM]B.*Rate[1-9].*Time leftabout/);
  await shows(away, ".banner", "This node is stale: it is catching up");
  await photograph(away, "rejoin");
  await swarm.do("shape");
  await swarm.do("converge");
  await away.locator(".banner").waitFor({ state: "detached" });
  await shows(away, ".verdict.good", "Writes held only here0");
  await shows(home, ".verdict", "Nobody is behind");
  await shows(home, "nav a", "Quarantine46");
  await shows(home, "nav a", "Conflicts3");
});

test("documents are listed by page and by prefix", async () => {
  await home.getByRole("link", { name: "Documents", exact: true }).click();
  await shows(home, ".list li", "container/00");
  await press(home, "Next");
  await shows(home, ".list li", "container/59");
  await home.getByLabel("Key prefix").fill("crane/");
  await press(home, "List");
  await shows(home, ".list li:first-child", "crane/74 conflicts");
  assert.equal(await home.locator(".list li").count(), 2);
});

test("conflicts of every shape are resolved, with exact digits", async () => {
  await home.locator("nav a", { hasText: "Conflicts" }).click();
  await shows(home, ".list li", "onerror");
  await home.locator(".list a", { hasText: "crane/7" }).click();
  await dispute("seal").waitFor();
  await photograph(home, "conflicts");
  await choose("seal", BIG);
  await dispute("status").getByRole("button").first().dispatchEvent("click", { detail: 2 });
  assert.equal(await home.locator(".dispute button:enabled").count(), 6, "the second half of a double click was obeyed");
  await choose("status", "loading");
  await choose(/ at$/, "2.50"); // an object that lost to a string comes back whole
  await choose("load", "tons"); // an object that beat a number stays
  await shows(home, ".list li", "crane/7resolved");
  await swarm.do("converge");
  const stored = await swarm.read(AWAY, "docs/crane/7");
  assert.ok(stored.includes(`"doc":{"at":{"bay":4,"row":2.50},"load":{"tons":40},"moves":5,"seal":${BIG},"status":"loading"}`), stored);
  assert.deepEqual(JSON.parse(stored).conflicts, {});
});

test("a field that has changed since it was shown is not overwritten", async () => {
  await home.locator(".list a", { hasText: "crane/8" }).click();
  await dispute("status").waitFor();
  await swarm.write(HOME, [["patch", "crane/8", '{"status":"scrapped"}']]);
  await choose("status", "repairs");
  await shows(home, ".notice", "nothing was written");
  assert.match(await swarm.read(HOME, "docs/crane/8"), /scrapped/);
});

test("markup in keys, names and values is only ever text", async () => {
  await home.locator(".list a", { hasText: "onerror" }).click();
  await choose("a/b~", "onerror");
  await shows(home, ".document", "<img src=x");
  assert.equal(await home.locator("main img").count(), 0);
  assert.equal(await home.evaluate(() => window.ran), undefined);
  const stored = await swarm.read(HOME, `docs/${encodeURIComponent(hostileKey)}`);
  assert.ok(stored.includes(`"doc":{"__proto__":{"a/b~":${JSON.stringify(HOSTILE)}}}`), stored);
});

test("a document leads to its own entries, and they to the rest", async () => {
  await home.goto(`${swarm.urls[HOME]}/#documents?key=berth/1`);
  await home.getByRole("link", { name: "This key has 1 entry in quarantine" }).click();
  await shows(home, ".bulk", /Select all 1\D/);
  await home.getByLabel("Key prefix").fill("");
  await shows(home, ".bulk", "Select all 46");
  await home.getByLabel("Any reason").selectOption("deleted");
  await shows(home, ".bulk", "Select all 45");
  await home.getByLabel("Any reason").selectOption("");
});

test("an entry is explained beside the document, and is discarded or retried", async () => {
  await home.locator("nav a", { hasText: "Quarantine" }).click();
  await shows(entry("berth/1"), "tr", 'ship"Borealis""Aurora"');
  await shows(entry("berth/1"), "p", `${awayName} claimed this`);
  await shows(entry("booking/00"), "tr", `seal${BIG}no document`);
  await photograph(home, "quarantine");

  await confirmed(entry("booking/01"), "Discard", "Cancel");
  await confirmed(entry("berth/1"), "Discard", "Discard");
  await shows(home, ".notice", "Discarded 1 entry");
  await confirmed(entry("booking/00"), "Retry", "Retry");
  await shows(home, ".notice", "Retried 1 entry");
  await swarm.do("converge");
  assert.deepEqual(await quarantined(), bookings.slice(1));
  assert.match(await swarm.read(AWAY, "docs/berth/1"), /Aurora/);
  assert.match(await swarm.read(AWAY, "docs/booking/00"), new RegExp(`"berth":9,"seal":${BIG}`));
});

test("a bulk retry takes only what the filter shows", async () => {
  await home.getByLabel("Select all 44").check();
  await home.getByLabel("Key prefix").fill("booking/1");
  await shows(home, ".bulk", "10 selected");
  await confirmed(home, "Retry selected", "Retry");
  await shows(home, ".notice", "Retried 10 entries");
  await swarm.do("converge");
  assert.deepEqual(await quarantined(), bookings.slice(1).filter((key) => !key.startsWith("booking/1")));
  assert.match(await swarm.read(AWAY, "docs/booking/19"), /"berth":9/);
});

test("a bulk discard crosses pages, and allows for another operator", async () => {
  const [first] = JSON.parse(await swarm.read(HOME, "quarantine")).entries;
  await fetch(`${swarm.urls[HOME]}/v1/quarantine/${first.id}`, { method: "DELETE" });
  await home.getByLabel("Key prefix").fill("");
  await shows(home, ".bulk", "34 selected");
  await confirmed(home, "Discard selected", "Discard");
  await shows(home, ".notice", "Discarded 33 entries. 1 had been settled elsewhere");
  await shows(home, ".empty", "The quarantine is empty");
  await swarm.do("converge");
  assert.deepEqual(await quarantined(), []);
  assert.match(await swarm.read(AWAY, "docs/booking/44"), /not_found/);
});

test("a document is created, edited, found by a query and deleted", async () => {
  await home.goto(`${swarm.urls[HOME]}/#documents`);
  await press(home, "New");
  await home.getByLabel("New key").fill("crane/7");
  await press(home, "Save");
  await shows(home, ".notice", "has that key already");
  await home.getByLabel("New key").fill("crane/9");
  await home.getByLabel("Document", { exact: true }).fill("{seal");
  await press(home, "Save");
  await shows(home, ".notice", "not JSON");
  await home.getByLabel("Document", { exact: true }).fill(`{"seal": ${BIG}, "tons": 1.50}`);
  await photograph(home, "editor");
  await press(home, "Save");
  await shows(home, ".document", BIG);

  await press(home, "Edit");
  await swarm.write(HOME, [["patch", "crane/9", '{"bay":2}']]);
  await press(home, "Save");
  await shows(home, ".notice", "nothing was written");
  await press(home, "Cancel");
  await press(home, "Read again");
  await shows(home, ".document", "bay");
  await press(home, "Edit");
  const text = home.getByLabel("Document", { exact: true });
  await text.fill((await text.inputValue()).replace("1.50", "7.50"));
  await press(home, "Save");
  await shows(home, ".notice", "Saved");
  assert.ok((await swarm.read(HOME, "docs/crane/9")).includes(`{"bay":2,"seal":${BIG},"tons":7.50}`));

  await home.getByLabel("Key prefix").fill("");
  await home.getByLabel("Selector").fill('{"tons": {"$gt": 5}}');
  await press(home, "List");
  await shows(home, ".list li:only-child", "crane/9");
  await confirmed(home, "Delete", "Delete");
  await shows(home, ".notice", "Deleted");
  assert.match(await swarm.read(HOME, "docs/crane/9"), /not_found/);
});

test("more entries than one listing holds are counted, and settled by filter", async () => {
  const keys = ["north", "south"].map((side) => range(700).map((i) => `slot/${side}/${i}`));
  const editAll = async (node, op, doc) => {
    for (const some of keys) await swarm.write(node, some.map((key) => [op, key, doc]));
  };
  await editAll(HOME, "put");
  await swarm.do("converge");
  await swarm.do("cut", [AWAY]);
  await editAll(AWAY, "patch", '{"ship":"Bea"}');
  await editAll(HOME, "delete");
  await swarm.do("heal", [AWAY]);
  await swarm.do("converge");
  await home.goto(`${swarm.urls[HOME]}/#quarantine?node=${awayName}`);
  await shows(home, ".counts", `raced a delete1,400Depot${awayName}1,400Prefixslot/1,400`);
  await home.locator(".counts .chip", { hasText: "slot/" }).click();
  await shows(home, ".counts", "slot/north/700");
  await photograph(home, "counts");
  await confirmed(home, "Discard all that match", "Discard");
  await shows(home, ".notice", "Discarded 1,400 entries");
  await swarm.do("converge");
  assert.deepEqual(await quarantined(), []);
});

test("what a returning depot lost is listed at another, and restored", async () => {
  await swarm.do("cut", [AWAY]);
  await swarm.write(AWAY, [["patch", "container/01", '{"slot":"quay"}'], ["patch", "container/02", '{"slot":"yard"}']]);
  await swarm.write(HOME, [["patch", "container/01", '{"slot":"ship"}']]);
  await swarm.do("compact", [HOME, OTHER]);
  await swarm.do("heal", [AWAY]);
  await swarm.do("converge");
  await home.goto(`${swarm.urls[HOME]}/#outcome?node=${awayName}`);
  await home.getByLabel("Key prefix").fill("container/");
  await home.getByLabel("Key prefix").blur();
  await shows(home, ".outcome tbody tr:only-child", /container\/01.*quay.*lost to depot-1/);
  await photograph(home, "outcome");
  await confirmed(home, "Restore", "Restore");
  await shows(home, ".notice", "Restored");
  assert.match(await swarm.read(HOME, "docs/container/01"), /"doc":\{"slot":"quay"\}/);
  await press(home, "Kept");
  await shows(home, ".outcome tbody tr:only-child", /container\/02.*yard.*showing/);
});

test("a delete that lost is not offered as a value to restore", async () => {
  const writes = /\/writes\?/;
  const lost = { id: "q", key: "booking/1", doc: {}, node: awayName, time: new Date().toISOString(), fate: "lost-claim", deletes: true };
  await home.route(writes, (route) => route.fulfill({ json: { values: [lost], next: null } }));
  await press(home, "Lost");
  await shows(home, ".outcome tbody tr:only-child", /booking\/1.*deletes the document/);
  await press(home, "Delete again");
  await shows(home, "dialog", "deletes the document as it is now");
  await press(home.getByRole("dialog"), "Cancel");
  await home.unroute(writes);
});

test("a browser whose clock is days ahead moves no deadline, and hides no writes", async () => {
  const hold = async () => JSON.parse(await swarm.read(HOME, "docs/hold/7"));
  await fetch(`${swarm.urls[HOME]}/v1/docs/hold/7?ttl=24h`, { method: "PUT", body: '{"ship":"Adda"}' });
  const before = Date.parse((await hold()).expires);
  const page = await browser.open(`${swarm.urls[HOME]}/#documents?key=hold/7`);
  await page.addInitScript("{ const now = Date.now; Date.now = () => now() + 3 * 86_400_000; }");
  await page.reload();
  await press(page, "Edit");
  await page.getByLabel("Document", { exact: true }).fill('{"ship":"Ada","berth":null}'); // which takes a put
  await page.route("**/v1/status", async (route) => route.fulfill({ json: { ...JSON.parse(await swarm.read(HOME, "status")), time: undefined } }));
  await press(page, "Save");
  await shows(page, ".notice", /Saved|nothing was written/);
  assert.deepEqual((await hold()).doc, { ship: "Adda" });
  await page.unrouteAll({ behavior: "wait" });
  await press(page, "Save");
  await shows(page, ".notice", "Saved");
  const { doc, expires } = await hold();
  assert.deepEqual(doc, { ship: "Ada", berth: null });
  assert.ok(Math.abs(Date.parse(expires) - before) < 3600_000, expires);
  await press(page, "Edit");
  await page.getByLabel("Document", { exact: true }).fill('{"ship":"Bea"}');
  await press(page, "Save");
  await shows(page, ".document", "Bea");
  assert.equal((await hold()).expires, expires);

  await page.goto(`${swarm.urls[HOME]}/#outcome?node=${awayName}`);
  await page.getByLabel("Key prefix").fill("container/");
  await press(page, "Kept");
  await shows(page, ".outcome tbody tr", /container\/02.*yard.*showing/);
  await page.close();
});

test("a node that stops answering is not shown as current", async () => {
  await swarm.do("stop", [AWAY]);
  await shows(away, ".banner", "This node is not answering");
  await shows(away, ".self", "offline");
});

test("with tokens it asks for one, and keeps to its role", async () => {
  const [reader, admin] = [swarm.newToken("read"), swarm.newToken("admin")];
  await swarm.do("start", [AWAY], { args: ["--tokens", swarm.tokenFile] });
  const signIn = async (token) => {
    await away.getByLabel("Token").fill(token);
    await press(away, "Sign in");
  };
  const compact = async () => {
    await shows(away, ".self", "current");
    await press(away, "Compact now");
    await press(away, "Compact");
  };
  await signIn("wrong");
  await shows(away, ".notice", "does not know that token");
  await photograph(away, "token");
  await signIn(reader);
  await compact();
  await shows(away, ".notice", "needs the admin role");
  await press(away, "Sign out");
  await signIn(admin);
  await compact();
  await shows(away, ".notice", "is committed");
  await away.route("**/metrics?*", (route) => route.fulfill({ status: 403, json: { code: "forbidden", detail: "limited" } }));
  await shows(away, ".banner", "limited to some prefixes");
  await away.unroute("**/metrics?*");
});

test("a depot's disk is shown, and it can be removed", async () => {
  await home.goto(`${swarm.urls[HOME]}/#swarm`);
  await shows(home, ".depots tbody tr", new RegExp(`${awayName}.*\\d+% of [\\d.]+ [MGT]B`));
  await press(home, awayName);
  await photograph(home, "member");
  const member = `**/v1/members/${awayName}`;
  await home.route(member, (route) => route.fulfill({ status: 202, json: { only_here: true } }));
  await confirmed(home, "Remove from the swarm", "Remove");
  await shows(home, ".notice.bad", "Only this depot has that");
  await home.unroute(member);
  await confirmed(home, "Remove from the swarm", "Remove");
  await shows(home, ".depots tbody tr:only-child", "removed");
});
