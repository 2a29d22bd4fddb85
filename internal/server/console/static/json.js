// JSON that keeps its digits. JSON.parse would turn 9007199254740993 into
// …992 and 1.10 into 1.1, and resolving a conflict would then write that back.

/** A number, as it was written. */
export class Exact {
  constructor(digits) {
    this.digits = digits;
  }
}

export const isObject = (value) => typeof value === "object" && value !== null && !Array.isArray(value) && !(value instanceof Exact);

/** An object that any name is safe in, "__proto__" and "constructor" included. */
export const bare = () => Object.create(null);

/** Parses valid JSON, giving Exact numbers and bare objects. */
export function parse(text) {
  const token = /[\s,:]*([[\]{}"]|[^\s,\]}]+)/y;
  const next = () => token.exec(text)[1];
  function string() {
    const start = token.lastIndex - 1;
    let end = start + 1;
    while (end < text.length && text[end] !== '"') end += text[end] === "\\" ? 2 : 1;
    token.lastIndex = end + 1;
    return JSON.parse(text.slice(start, end + 1));
  }
  function value(first) {
    if (first === '"') return string();
    if (first === "[") {
      const array = [];
      for (let t; (t = next()) !== "]"; ) array.push(value(t));
      return array;
    }
    if (first === "{") {
      const object = bare();
      while (next() !== "}") object[string()] = value(next());
      return object;
    }
    return /^[-\d]/.test(first) ? new Exact(first) : JSON.parse(first);
  }
  return value(next());
}

/** Writes a value on one line or, if given the present line's indent, on many. */
export function stringify(value, indent) {
  if (value instanceof Exact) return value.digits;
  if (typeof value !== "object" || value === null) return JSON.stringify(value);
  const inner = indent === undefined ? undefined : `${indent}  `;
  const [open, close, members] = Array.isArray(value)
    ? ["[", "]", value.map((member) => stringify(member, inner))]
    : ["{", "}", Object.entries(value).map(([name, member]) => `${JSON.stringify(name)}: ${stringify(member, inner)}`)];
  if (inner === undefined || members.length === 0) return open + members.join(", ") + close;
  return `${open}\n${inner}${members.join(`,\n${inner}`)}\n${indent}${close}`;
}

/** The names in a JSON pointer (RFC 6901). */
export const pathOf = (pointer) => pointer.split("/").slice(1).map((name) => name.replaceAll("~1", "/").replaceAll("~0", "~"));

/** The value at a path, or undefined. */
export const at = (value, path) => path.reduce((inner, name) => (isObject(inner) ? inner[name] : undefined), value);

/** Puts a value at a path in root, making objects on the way, and returns the root. */
export function put(root, [name, ...rest], value) {
  if (name === undefined) return value;
  const object = isObject(root) ? root : bare();
  object[name] = put(object[name], rest, value);
  return object;
}

/** Lists an object's leaves as [path, value]. An empty object is a leaf. */
export function leaves(object, above = []) {
  return Object.entries(object).flatMap(([name, value]) =>
    isObject(value) && Object.keys(value).length > 0 ? leaves(value, [...above, name]) : [[[...above, name], value]]);
}

/** The merge patch (RFC 7396) that turns one object into another. There is none if it would have to store a null. */
export function patchBetween(from, to) {
  const patch = bare();
  for (const name in from) if (!(name in to)) patch[name] = null;
  for (const [name, value] of Object.entries(to)) {
    if (name in from && stringify(from[name]) === stringify(value)) continue;
    patch[name] = isObject(value) ? patchBetween(isObject(from[name]) ? from[name] : bare(), value) : value;
    if (patch[name] === null) return null;
  }
  return patch;
}

/** What a merge patch makes of a value, which is left as it is. */
export function patched(value, patch) {
  if (!isObject(patch)) return patch;
  const result = Object.assign(bare(), isObject(value) && value);
  for (const [name, change] of Object.entries(patch)) {
    if (change === null) delete result[name];
    else result[name] = patched(result[name], change);
  }
  return result;
}
