// The console writes only what the operator changed, and never over what they did not see.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { photograph, press, shows, startBrowser, startSwarm } from "./harness.js";

const [DEPOT, LEAF] = [0, 1];
let swarm, browser;

before(async () => {
  swarm = await startSwarm(1, 1);
  browser = await startBrowser({ latencyMs: 600 });
  assert.ok((await fetch(`${swarm.urls[DEPOT]}/v1/homes/depot-1`, { method: "POST" })).ok);
});
afterEach(() => browser.checkFaults());
after(() => Promise.all([browser.close(), swarm.close()]));

const stored = async (key) => JSON.parse(await swarm.read(DEPOT, `docs/${key}`));
const text = (page) => page.getByLabel("Document", { exact: true });

async function openNew(key, node = DEPOT) {
  await swarm.write(node, [["put", key, '{"a":1,"b":1}']]);
  await swarm.do("converge");
  return browser.open(`${swarm.urls[node]}/#documents?key=${key}`);
}

async function type(page, doc) {
  await press(page, "Edit");
  await text(page).fill(doc);
}

/** Does something while the page's next write is on its way. */
const overtake = (page, meanwhile) => page.route("**/v1/batch", async (route) => {
  await meanwhile(route.request().postDataJSON().edits);
  await route.fallback();
}, { times: 1 });

for (const [key, node] of [["crane/1", DEPOT], ["@home/depot-1/crane/1", LEAF]]) {
  test(`a save of ${key} erases no write that overtakes it`, async () => {
    const page = await openNew(key, node);
    await type(page, '{"a":2,"b":1}');
    await overtake(page, () => swarm.write(DEPOT, [["patch", key, '{"b":2}']]));
    await press(page, "Save");
    await shows(page, ".notice", /Saved|nothing was written/);
    assert.equal((await stored(key)).doc.b, 2);
  });

  test(`nor does a delete of ${key}`, async () => {
    const page = await openNew(`${key}0`, node);
    await overtake(page, () => swarm.write(DEPOT, [["patch", `${key}0`, '{"b":2}']]));
    await press(page, "Delete");
    await press(page.getByRole("dialog"), "Delete");
    await shows(page, ".notice", /Deleted|nothing was written/);
    assert.equal((await stored(`${key}0`)).doc?.b, 2);
  });
}

test("a save sends only what was changed, and can store a null", async () => {
  const page = await openNew("crane/2");
  let sent;
  await overtake(page, ([edit]) => (sent = edit));
  await type(page, '{"a":1,"c":{"d":2}}');
  await press(page, "Save");
  await shows(page, ".notice", "Saved");
  assert.deepEqual([sent.op, sent.doc], ["patch", { b: null, c: { d: 2 } }]);
  await type(page, '{"a":1,"c":{"d":null}}');
  await press(page, "Save");
  await shows(page, ".document", "null");
  assert.deepEqual((await stored("crane/2")).doc, { a: 1, c: { d: null } });
});

test("a save that is on its way cannot be cancelled", async () => {
  const page = await openNew("crane/3");
  await type(page, '{"a":2}');
  let cancellable;
  await overtake(page, async () => (cancellable = await page.getByRole("button", { name: "Cancel" }).isEnabled()));
  await press(page, "Save");
  await shows(page, ".notice", "Saved");
  assert.equal(cancellable, false);
});

test("a click on another document drops no draft unasked", async () => {
  const page = await openNew("crane/4");
  await type(page, '{"a":"typed"}');
  await page.locator(".list a", { hasText: "crane/3" }).click();
  await press(page.getByRole("dialog"), "Cancel");
  assert.match(await text(page).inputValue(), /typed/);
});

test("nor does New", async () => {
  const page = await openNew("crane/7");
  await type(page, '{"a":"typed"}');
  await press(page, "New");
  await press(page.getByRole("dialog"), "Cancel");
  assert.match(await text(page).inputValue(), /typed/);
  await press(page, "New");
  await press(page.getByRole("dialog"), "Drop");
  assert.equal(await text(page).inputValue(), "{}");
});

test("a refused save shows what has changed, and can be made again on top of that", async () => {
  const page = await openNew("crane/8");
  await type(page, '{"a":2,"b":1}');
  await swarm.write(DEPOT, [["patch", "crane/8", '{"b":2}']]);
  await press(page, "Save");
  await shows(page, ".rival", "Changed: b.");
  await photograph(page, "refused");
  await press(page, "Put my changes on this version");
  await swarm.write(DEPOT, [["delete", "crane/8"]]);
  await press(page, "Save");
  await press(page, "Make mine a new document");
  await swarm.write(DEPOT, [["put", "crane/8", '{"c":3}']]);
  await press(page, "Save");
  await press(page, "Edit it, with my text");
  await press(page, "Save");
  await shows(page, ".notice", "Saved");
  assert.deepEqual((await stored("crane/8")).doc, { a: 2, b: 2 });
});

test("a save over a silent link ends, keeps the text, and can be tried again", async () => {
  const page = await openNew("crane/9");
  await type(page, '{"a":2}');
  await page.route("**/v1/batch", () => {}, { times: 1 });
  await press(page, "Save");
  await shows(page, ".notice", "may or may not have been written");
  await press(page, "Save");
  await shows(page, ".notice", "Saved");
});

test("a grant is not said to be in an epoch", async () => {
  await shows(await openNew("@home/depot-1/crane/5"), ".detail .foot", "Its home has granted it");
});

test("a link to a prefix drops an earlier selector", async () => {
  const page = await openNew("crane/6");
  await page.getByLabel("Selector").fill('{"a":99}');
  await page.goto(`${swarm.urls[DEPOT]}/#swarm`);
  await page.locator(".zones a").click();
  await shows(page, ".list li:last-child", "@home/depot-1/");
});

test("a refusal to compact goes once an epoch has come", async () => {
  const page = await browser.open(swarm.urls[DEPOT]);
  await shows(page, ".chain .here", /\d/);
  await page.route("**/v1/epochs", (route) => route.fulfill({ status: 503, json: { code: "no_quorum", detail: "no quorum" } }), { times: 1 });
  await press(page, "Compact now");
  await press(page, "Compact");
  await shows(page, ".notice", "No quorum");
  await swarm.do("compact", [DEPOT]);
  await page.locator(".notice").waitFor({ state: "detached" });
});
