// Pages describe themselves afresh on every change, as trees made by h(), and
// draw() corrects the document to match. Elements that stay keep their focus,
// selection and scroll position. A string only ever becomes a text node.

/** h("td.number", {title: "…"}, "7") describes an element. The attributes may be left out. */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  if (classes.length > 0) attributes.class = classes.join(" ");
  return new Described(tag, attributes, rest);
}

class Described {
  constructor(tag, attributes, children) {
    Object.assign(this, { tag, attributes, children });
  }
}

const SVG = "http://www.w3.org/2000/svg";
const drawn = new WeakMap(); // from an element to its last description

/** Makes parent's children match. Absent and false ones hold their place, empty. */
export function draw(parent, children) {
  let node = parent.firstChild;
  for (const child of [children].flat(Infinity)) {
    const kept = child instanceof Described ? element(parent, node, child) : text(node, child);
    if (!node) parent.append(kept);
    else if (kept !== node) node.replaceWith(kept);
    node = kept.nextSibling;
  }
  while (node) {
    const next = node.nextSibling;
    node.remove();
    node = next;
  }
}

function text(node, value) {
  const data = value === false ? "" : String(value ?? "");
  if (!(node instanceof Text)) return new Text(data);
  if (node.data !== data) node.data = data;
  return node;
}

function element(parent, node, want) {
  let had = node && drawn.get(node);
  if (had?.tag !== want.tag) {
    node = document.createElementNS(want.tag === "svg" ? SVG : parent.namespaceURI, want.tag);
    had = null;
  }
  for (const name in { ...had?.attributes, ...want.attributes }) {
    const value = want.attributes[name];
    if (["input", "textarea"].includes(want.tag) && (name === "value" || name === "checked")) {
      if (node[name] !== value) node[name] = value ?? ""; // the user changes these too
    } else if (value === had?.attributes[name]) continue;
    else if (name.startsWith("on")) node[name] = value;
    else if (value === undefined || value === false) node.removeAttribute(name);
    else node.setAttribute(name, value === true ? "" : value);
  }
  drawn.set(node, want);
  draw(node, want.children);
  // Once the user has picked an option, the attribute no longer decides.
  if (want.tag === "select") {
    const index = Math.max(0, [...node.options].findIndex((option) => option.defaultSelected));
    if (node.selectedIndex !== index) node.selectedIndex = index;
  }
  return node;
}

let describe, due;

/** Puts what page() describes into root, now and after every redraw(). */
export function mount(root, page) {
  describe = () => draw(root, page());
  describe();
}

/** Says that some state has changed. Calls in one turn cost one drawing. */
export function redraw() {
  due ??= Promise.resolve().then(() => {
    due = null;
    describe();
  });
}

/** Asks before something that cannot be undone, and resolves to the answer. */
export function confirm(question, detail, verb) {
  const dialog = document.getElementById("confirm");
  return new Promise((resolve) => {
    const answer = (yes) => () => {
      dialog.close();
      resolve(yes);
    };
    dialog.oncancel = answer(false);
    draw(dialog, [
      h("h2", { id: "question" }, question),
      h("p", detail),
      h("div.actions", h("button", { onclick: answer(false) }, "Cancel"), h("button.primary", { onclick: answer(true) }, verb)),
    ]);
    dialog.showModal();
  });
}
