import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

// Older versions of Node would take the file itself for CommonJS.
const source = readFileSync(new URL("../../internal/server/console/static/json.js", import.meta.url));
const { parse, stringify } = await import(`data:text/javascript;base64,${source.toString("base64")}`);

test("values come back as they were written", () => {
  for (const text of [
    '[9007199254740993, -0, 1.10, 1E+400, 0.1e-7]',
    '{"__proto__": {"constructor": null}, "digits": true, "": false}',
    '["", "\\\\", "\\"", "a, b: [c]}", "\\ud800", "é🌊"]',
    '[[], {}, [[{"a": []}]]]',
    `"${"\\n".repeat(1 << 19)}"`,
  ]) {
    assert.equal(stringify(parse(text)), text);
    assert.equal(stringify(parse(stringify(parse(text), ""))), text);
  }
});

test("text that is cut short is an error, not a wait", () => {
  for (const text of ["", "[1,", '{"a":', '{"a', '["\\']) assert.throws(() => parse(text));
});
