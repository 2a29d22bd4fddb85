// Holds a crane at one depot while watching from another.
// The types in tideline.d.ts are generated from the node's own /openapi.json.
import assert from "node:assert/strict";
import { EventSource } from "eventsource"; // in a browser, use the built-in one
import createClient from "openapi-fetch";
import type { components, paths } from "./tideline.js";

type Schemas = components["schemas"];

const [hereUrl = "http://127.0.0.1:7400", thereUrl = "http://127.0.0.1:7401"] = process.argv.slice(2);
const here = createClient<paths>({ baseUrl: hereUrl, fetch: patiently });
const there = createClient<paths>({ baseUrl: thereUrl, fetch: patiently });

/** Sends a request again after the pause that a busy node asks for, if it is safe to repeat. */
async function patiently(request: Request): Promise<Response> {
  const repeatable = request.method === "GET" || request.headers.has("Idempotency-Key");
  for (let left = repeatable ? 5 : 0; ; left--) {
    const response = await fetch(request.clone());
    if (response.status !== 503 || left === 0) return response;
    await response.body?.cancel();
    const seconds = Number(response.headers.get("Retry-After") ?? 1) * (1 + Math.random()); // so that clients spread out
    await new Promise((resolve) => setTimeout(resolve, 1000 * seconds));
  }
}

/** Returns an answer's body, or throws its problem. */
function ok<T>({ data, error }: { data?: T; error?: Schemas["Problem"] }): T {
  if (data === undefined) throw new Error(`${error?.code}: ${error?.detail}`);
  return data;
}

/** Yields a watch's events. EventSource reconnects and resumes by itself. */
async function* watch(url: string, prefix: string): AsyncGenerator<Schemas["Event"], void> {
  const source = new EventSource(`${url}/v1/watch?${new URLSearchParams({ prefix, docs: "true" })}`);
  const events = new ReadableStream<Schemas["Event"]>({
    start(queue) {
      for (const type of ["ready", "change", "view", "reset"] satisfies Schemas["Event"]["type"][]) {
        source.addEventListener(type, (message) => queue.enqueue(JSON.parse(message.data)));
      }
      source.onerror = (error) => source.readyState === source.CLOSED && queue.error(error);
    },
  }).getReader();
  try {
    for (let next = await events.read(); !next.done; next = await events.read()) yield next.value;
  } finally {
    source.close();
  }
}

const key = `crane/${crypto.randomUUID()}`;
const path = { key };
const events = watch(thereUrl, key);
await events.next(); // "ready": no change from here on will be missed

// A claim. The second one finds the crane taken.
const claim = (ship: string) =>
  here.PUT("/v1/docs/{key}", { params: { path, header: { "If-None-Match": "*" } }, body: { ship } });
ok(await claim("Ada"));
assert.equal((await claim("Brage")).error?.code, "precondition_failed");
console.log("held the crane; a second claim was refused");

// A safe retry: sent twice, as after a timeout, and counted once.
const header = { "Idempotency-Key": crypto.randomUUID() };
const move = () => here.POST("/v1/increment/{key}", { params: { path, header }, body: { moves: 1 } });
assert.equal(ok(await move()).change, ok(await move()).change);
console.log("sent one increment twice");

// A batch, on condition that nobody here has changed the crane since we read it.
const { version } = ok(await here.GET("/v1/docs/{key}", { params: { path } }));
const edits: Schemas["Edit"][] = [
  { op: "patch", key, doc: { status: "lifting" }, if_match: version },
  { op: "put", key: `job/${key}`, doc: { ship: "Ada" } },
];
ok(await here.POST("/v1/batch", { body: { edits } }));

for await (const event of events) {
  const crane =
    event.type === "reset"
      ? (await there.GET("/v1/docs/{key}", { params: { path } })).data?.doc
      : event.docs?.[0]?.doc;
  if (crane?.status === "lifting") {
    assert.deepEqual(crane, { moves: 1, ship: "Ada", status: "lifting" });
    console.log(`the other depot's watch saw ${JSON.stringify(crane)} in epoch ${event.epoch.number}`);
    break;
  }
}

// A batch arrives whole, so the job is there too.
const jobs = ok(await there.GET("/v1/docs", { params: { query: { prefix: `job/${key}` } } }));
assert.deepEqual(jobs.docs.map((job) => job.doc), [{ ship: "Ada" }]);
console.log("and it has the job from the same batch");

// A sort needs an index, and totals do not. Both have the client's own writes.
const prefix = `box/${crypto.randomUUID()}/`;
const boxes = [{ arrived: 9, tons: 0.1 }, { arrived: 3, tons: 0.2 }];
ok(await here.PUT("/v1/indexes/{name}", { params: { path: { name: "box-by-arrived" } }, body: { prefix: "box/", fields: ["arrived"] } }));
ok(await here.POST("/v1/batch", { body: { edits: boxes.map((doc, i) => ({ op: "put" as const, key: prefix + i, doc })) } }));
const first = ok(await here.POST("/v1/query", { body: { prefix, sort: ["arrived"], limit: 1 } }));
assert.deepEqual(first.docs[0]?.doc, boxes[1]);
const { groups } = ok(await here.POST("/v1/totals", { body: { prefix, sum: ["tons"] } }));
assert.deepEqual(groups, [{ value: null, count: 2, sum: { tons: 0.3 } }]);
console.log("sorted two boxes, and added up their tons");

// A rule. The node names the field at fault, and writes nothing.
const rule = { params: { path: { name: "jobs" } } };
ok(await here.PUT("/v1/rules/{name}", { ...rule, body: { prefix: `job/${key}`, require: { ship: { $type: "string" } } } }));
const { error } = await here.PATCH("/v1/docs/{key}", { params: { path: { key: `job/${key}` } }, body: { ship: 7 } });
assert.deepEqual([error?.code, error?.rule, error?.field], ["rule_broken", "jobs", "ship"]);
assert.equal(ok(await here.GET("/v1/rules/{name}", rule)).violations, 0);
ok(await here.DELETE("/v1/rules/{name}", rule));
console.log("a rule refused a job whose ship was a number");

// A floor, which the home of a zone judges. The other depot forwards its sales there.
const home = ok(await here.GET("/v1/status")).node;
ok(await here.POST("/v1/homes/{name}", { params: { path: { name: home } } }));
const stock = { key: `@home/${home}/stock/${crypto.randomUUID()}` };
ok(await here.PUT("/v1/docs/{key}", { params: { path: stock }, body: { salmon: 1 } }));
const sell = () => there.POST("/v1/increment/{key}", { params: { path: stock, query: { min: 0 } }, body: { salmon: -1 } });
ok(await sell());
assert.equal((await sell()).error?.code, "precondition_failed");
console.log("sold the last salmon once");
