// A ship's link goes silent or slow, and no page says what it does not know.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { photograph, press, shows, startBrowser, startSwarm } from "./harness.js";

const [FAR, NEAR, SHIP, OTHER] = [0, 1, 2, 3];
const THIN = { bytesPerSec: 8000, roundTripMs: 600 };
let swarm, browser;

before(async () => {
  swarm = await startSwarm(2, 2);
  browser = await startBrowser();
  for (const [node, zone] of [[SHIP, "leaf-1"], [FAR, "depot-1"]]) assert.ok((await fetch(`${swarm.urls[node]}/v1/homes/${zone}`, { method: "POST" })).ok);
  await swarm.do("converge");
});
afterEach(() => browser.checkFaults());
after(() => Promise.all([browser.close(), swarm.close()]));

const status = async (node) => JSON.parse(await swarm.read(node, "status"));
const rowOf = (name) => `.sites tbody tr:has(a:text-is("${name}"))`;

/** Notes what the header says of the node, whenever the page is drawn with a view of some age. */
const watchHeader = (page) => page.evaluate(() => {
  window.said = [];
  const note = () => window.said.push([document.querySelector(".self .state").textContent, document.querySelector(".verdict .figure").textContent]);
  new MutationObserver(note).observe(document.body, { subtree: true, childList: true, characterData: true });
});

test("a ship whose link goes silent is seen to be away, with its zone, at every node", async () => {
  const [shore, fleet, other, ship] = await Promise.all([swarm.urls[NEAR], `${swarm.urls[NEAR]}/#fleet`, swarm.urls[OTHER], swarm.urls[SHIP]].map((url) => browser.open(url)));
  await Promise.all([shore, other].map((page) => shows(page, ".zones tbody tr", /leaf-1leaf-1open/)));
  await shows(fleet, rowOf("leaf-1"), /leafcurrentdepot-\d.*kB/);
  await shows(ship, ".self", "current");
  await watchHeader(ship);
  await swarm.do("cut", [SHIP]);

  await shows(ship, ".self", "offline");
  const wellAt = (await ship.evaluate(() => window.said)).filter(([state, age]) => ["current", "paced"].includes(state) && age.endsWith(" s"));
  assert.deepEqual(wellAt.filter(([, age]) => parseInt(age) > 10), []);
  await shows(ship, ".zones tbody tr", /depot-1depot-1unreachable/);

  await shows(shore, ".zones tbody tr", /leaf-1leaf-1unreachable/);
  await shows(fleet, rowOf("leaf-1"), /leafawaywas depot-\d\d+ s ago–.*kB/);
  await shows(fleet, ".verdict", /Away1 of 4Longest: leaf-1/);
  await photograph(fleet, "fleet-away");

  await shows(other, ".zones tbody tr", /leaf-1leaf-1was (open|unreachable)/);
  await photograph(other, "zones-at-a-leaf");
  await press(other, "Ask again");
  await shows(other, ".zones tbody tr", /leaf-1leaf-1unreachable/);
  await swarm.do("heal", [SHIP]);
  await shows(fleet, rowOf("leaf-1"), "current");
  await Promise.all([shore, fleet, other, ship].map((page) => page.close()));
});

test("an open tab at a leaf asks its upstream nothing", async () => {
  await swarm.do("converge");
  const page = await browser.open(swarm.urls[OTHER]);
  await shows(page, ".zones tbody tr", "open");
  await sleep(2500); // the count of traffic is taken every two seconds
  const questions = async () => (await status(OTHER)).traffic.last_30_days.sent.sync;
  const before = await questions();
  for (let i = 0; i < 10; i++) await page.waitForRequest("**/v1/status");
  assert.equal(await questions(), before);
  await page.getByRole("link", { name: "Fleet" }).click();
  await shows(page, ".empty", "A leaf is told nothing of the fleet");
  await page.close();
});

test("a page whose own link goes silent stops saying that the node is current, and one on a slow link keeps up", async () => {
  const page = await browser.open(`${swarm.urls[FAR]}/#fleet`);
  await shows(page, rowOf("leaf-2"), "current");
  await page.route(/\/(v1\/|metrics)/, () => {});
  await shows(page, ".self", /no answer|offline/);
  await shows(page, ".notice.warn", /This list is from \d+ s ago/);
  await page.close();

  const slow = await browser.open(`${swarm.urls[FAR]}/healthz`);
  await slow.route(/\/v1\/(members|homes)/, (route) => sleep(9000).then(() => route.continue()).catch(() => {})); // the tab may have closed
  await slow.goto(swarm.urls[FAR]);
  await shows(slow, ".self", "current");
  await shows(slow, ".verdict", "2 of 2");
  await slow.close();
});

test("a leaf's lapsed values are among those of any depot", async () => {
  assert.ok((await fetch(`${swarm.urls[OTHER]}/v1/docs/hold/1?ttl=1s&copies=2`, { method: "PUT", body: '{"ship":"Ada"}' })).ok);
  await sleep(1500);
  await swarm.do("converge");
  await swarm.do("compact", [FAR, NEAR]);
  const page = await browser.open(`${swarm.urls[FAR]}/#quarantine?reason=lapsed`);
  await shows(page, ".entry", /leaf-2 wrote this.*Ada/);
  await page.close();
});

test("the shore sees how long a return over a slow link has left", async () => {
  await swarm.do("converge");
  await swarm.do("stop", [SHIP]);
  const noise = () => Buffer.from(crypto.getRandomValues(new Uint8Array(3000))).toString("base64");
  await swarm.write(FAR, Array.from({ length: 200 }, (_, i) => ["put", `photo/${i}`, JSON.stringify({ bytes: noise() })]));
  await swarm.do("converge", [FAR, NEAR]);
  await swarm.do("shape", [SHIP], THIN);
  await swarm.do("start", [SHIP]);
  const [fleet, ship] = await Promise.all([`${swarm.urls[NEAR]}/#fleet`, swarm.urls[SHIP]].map((url) => browser.open(url)));
  await shows(fleet, ".verdict", /Catching up1Longest: leaf-1, about \d+ (s|min) left/);
  await shows(ship, ".rejoin", /Time leftabout \d+/);
  await photograph(fleet, "fleet-return");
  await photograph(ship, "leaf-return");
});
