// Draws `story` (see page.go) and lets the reader walk through it.
"use strict";

const LANE = story.nodes.length > 3 ? 96 : 124; // pixels between lifelines
const DOT = 6;
const byId = (id) => document.getElementById(id);
const laneX = (node) => (node + 0.5) * LANE;

let shown = 0; // how many steps have happened

function html(parent, tag, className, text = "") {
  const element = Object.assign(document.createElement(tag), { className });
  write(element, text);
  return parent.appendChild(element);
}

// terms finds the notation that the glossary explains, the longest first.
const literal = (text) => text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");
const terms = new RegExp(`(${Object.keys(story.glossary).sort((a, b) => b.length - a.length).map(literal).join("|") || "(?!)"})`);

// write appends text, in which each term shows its meaning when pointed at.
function write(element, text) {
  text.split(terms).forEach((part, i) => {
    if (i % 2 === 0) element.append(part);
    else element.append(Object.assign(document.createElement("abbr"), { textContent: part, title: story.glossary[part] }));
  });
}

// drawNotation spells out the terms of the present step and of its node's state, for those who do not point.
function drawNotation(panel) {
  const used = new Set([...document.querySelectorAll(".current abbr")].map((term) => term.textContent));
  if (used.size === 0) return;
  html(panel, "h2", "", "Notation in this step");
  const list = html(panel, "dl", "", "");
  for (const term of used) {
    html(list, "dt", "", "").textContent = term;
    html(list, "dd", "", "").textContent = story.glossary[term];
  }
}

function svg(parent, tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return parent.appendChild(element);
}

function listSteps() {
  for (const name of story.nodes) html(byId("lanes"), "span", "", name);
  story.steps.forEach((step, i) => {
    const row = html(byId("steps"), "li", "");
    const input = html(row, "div", step.kind);
    html(input, "b", "", (story.nodes[step.node] ?? "everyone") + " ");
    write(input, step.input);
    for (const text of step.sent ?? []) html(row, "div", "sent", text);
    for (const text of step.seen ?? []) html(row, "div", step.node < 0 ? "sent" : "seen", text);
    if (story.broken && i === story.steps.length - 1) html(row, "div", "violation", story.explanation);
    row.dataset.step = i;
    row.onclick = () => show(i + 1);
  });
}

// drawDiagram puts each step level with its row, however the text has wrapped.
function drawDiagram() {
  const diagram = byId("diagram");
  const ys = [...byId("steps").children].map((row) => row.offsetTop + 18);
  diagram.replaceChildren();
  const head = svg(diagram, "marker", {
    id: "head", markerUnits: "userSpaceOnUse", markerWidth: 10, markerHeight: 8, refX: 9, refY: 4, orient: "auto",
  });
  svg(head, "path", { d: "M0 0 L10 4 L0 8 z" });
  story.nodes.forEach((_, node) => {
    svg(diagram, "path", { class: "lifeline", d: `M${laneX(node)} 0 V${byId("steps").offsetHeight}` });
  });
  story.steps.forEach((step, i) => {
    if (step.cause < 0) return;
    const d = arrow(laneX(story.steps[step.cause].node), ys[step.cause], laneX(step.node), ys[i]);
    svg(diagram, "path", { class: "arrow", "data-step": i, d });
  });
  story.steps.forEach((step, i) => drawStep(svg(diagram, "g", { "data-step": i }), step, ys[i]));
  markProgress();
}

function drawStep(group, step, y) {
  if (step.node < 0) {
    svg(group, "path", { class: "ending", d: `M${LANE / 4} ${y} H${LANE * (story.nodes.length - 0.25)}` });
    return;
  }
  const x = laneX(step.node);
  const last = story.broken && step === story.steps.at(-1);
  const kind = last ? "violation" : step.seen ? "seen" : step.kind;
  svg(group, "circle", { class: kind, cx: x, cy: y, r: last ? DOT + 2 : DOT });
  svg(group, "text", { class: step.kind, x, y: y + 18, "text-anchor": "middle" }).textContent = step.label;
}

// arrow stops short of the dot that it points at, and loops if it returns to its own lane.
function arrow(x1, y1, x2, y2) {
  if (x1 === x2) return `M${x1} ${y1} C${x1 - 36} ${y1} ${x2 - 36} ${y2} ${x2 - DOT} ${y2}`;
  const share = 1 - DOT / Math.hypot(x2 - x1, y2 - y1);
  return `M${x1} ${y1} L${x1 + (x2 - x1) * share} ${y1 + (y2 - y1) * share}`;
}

function stateOf(node, count) {
  return story.steps.slice(0, count).findLast((step) => step.node === node)?.state ?? story.start[node];
}

// drawStates shows every node, and marks the lines that the latest step changed.
function drawStates() {
  const panel = byId("states");
  panel.replaceChildren();
  story.nodes.forEach((name, node) => {
    html(panel, "h2", "", name);
    const card = html(panel, "div", story.steps[shown - 1]?.node === node ? "state current" : "state");
    const before = stateOf(node, Math.max(shown - 1, 0)).split("\n");
    const after = stateOf(node, shown).split("\n");
    for (const line of after) {
      while (before.length && !after.includes(before[0])) html(card, "del", "", before.shift());
      const kept = before.indexOf(line);
      if (kept >= 0) before.splice(kept, 1);
      html(card, kept >= 0 ? "span" : "ins", "", line);
    }
    for (const line of before) html(card, "del", "", line);
  });
  drawNotation(panel);
}

function markProgress() {
  for (const element of document.querySelectorAll("[data-step]")) {
    element.classList.toggle("current", Number(element.dataset.step) === shown - 1);
    element.classList.toggle("future", Number(element.dataset.step) >= shown);
  }
}

function show(count) {
  const total = story.steps.length;
  shown = Math.max(0, Math.min(count, total));
  byId("position").textContent = shown ? `After step ${shown} of ${total}` : `Before the first of ${total} steps`;
  byId("first").disabled = byId("previous").disabled = shown === 0;
  byId("last").disabled = byId("next").disabled = shown === total;
  markProgress();
  drawStates();
  document.querySelector("#steps .current")?.scrollIntoView({ block: "nearest" });
}

const moves = {
  first: () => show(0),
  previous: () => show(shown - 1),
  next: () => show(shown + 1),
  last: () => show(story.steps.length),
};
const keys = { Home: "first", ArrowUp: "previous", ArrowLeft: "previous", ArrowDown: "next", ArrowRight: "next", End: "last" };
for (const [id, move] of Object.entries(moves)) byId(id).onclick = move;
addEventListener("keydown", (event) => {
  if (!keys[event.key] || event.altKey || event.metaKey) return;
  event.preventDefault();
  moves[keys[event.key]]();
});

document.body.style.setProperty("--lane", `${LANE}px`);
document.body.style.setProperty("--lanes", `${LANE * story.nodes.length}px`);
listSteps();
drawDiagram();
new ResizeObserver(drawDiagram).observe(byId("steps"));
show(story.steps.length);
byId("run").scrollTop = 0;
