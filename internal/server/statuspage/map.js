// The map has a column for each group, topped by the group's health. In a small
// cluster its rows are the nodes. In a large one that would be a thousand rows,
// nearly empty, so the rows are the seats and each cell is whichever node sits there.

const mostNodeRows = 24;
const labelWidth = 72, axisHeight = 16, healthHeight = 12, bandGap = 10;

function svg(tag, attributes, ...children) {
  const node = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

function shade(state) {
  if (state === 'voting') return state;
  return state === 'down' || state === 'lost' || state === 'disk-full' || state === 'disk-hung' ? 'down' : 'catching-up';
}

// layOut wraps the groups into bands, so that a column never gets too thin to see.
function layOut(view, width) {
  const byNode = view.nodes.length <= mostNodeRows, count = view.groups.length;
  const seats = view.groups[0].replicas.at(-1).seat + 1;
  const rows = byNode ? view.nodes.map(n => n.name) : Array.from({length: seats}, (_, i) => `seat ${i}`);
  const thinnest = count > 1000 ? 2 : byNode ? 4 : 10;
  const bands = Math.ceil(count / Math.floor((width - labelWidth) / thinnest));
  const columns = Math.ceil(count / bands);
  const rowHeight = rows.length > 10 || bands > 1 ? 13 : 17;
  return {
    byNode, rows, bands, columns, rowHeight,
    columnWidth: (width - labelWidth) / columns,
    bandHeight: axisHeight + healthHeight + 3 + rows.length * rowHeight + bandGap,
  };
}

function labels(plan, band, count) {
  const top = band * plan.bandHeight + axisHeight;
  const text = (x, y, words) => svg('text', {x, y}, words);
  const found = [text(0, top + 9, 'group')];
  plan.rows.forEach((name, row) => {
    const short = name.length > 10 ? '…' + name.slice(-9) : name;
    found.push(text(0, top + healthHeight + 3 + (row + .5) * plan.rowHeight + 3, short));
  });
  const step = [1, 2, 5, 10, 20, 50, 100].find(n => n * plan.columnWidth >= 60);
  for (let column = 0; column < plan.columns && band * plan.columns + column < count; column += step) {
    found.push(text(labelWidth + column * plan.columnWidth, top - 4, band * plan.columns + column));
  }
  return found;
}

// drawMap draws one path for each colour, which stays quick at 50,000 cells. It
// returns a function that finds the group under a mouse event.
// oxlint-disable-next-line no-unused-vars -- page.js calls it
function drawMap(map, view) {
  const plan = layOut(view, map.getBoundingClientRect().width), paths = {};
  const cellWidth = plan.columnWidth - (plan.columnWidth >= 4 ? 1 : 0);
  const cell = (colour, x, y, height) => (paths[colour] ??= []).push(`M${x.toFixed(2)} ${y}h${cellWidth.toFixed(2)}v${height}H${x.toFixed(2)}z`);
  view.groups.forEach((group, id) => {
    const x = labelWidth + id % plan.columns * plan.columnWidth;
    const top = Math.floor(id / plan.columns) * plan.bandHeight + axisHeight;
    cell(group.health, x, top, healthHeight - 1);
    for (const replica of group.replicas.filter(r => r.state !== 'retired')) {
      const row = plan.byNode ? plan.rows.indexOf(replica.node) : replica.seat;
      cell(shade(replica.state), x, top + healthHeight + 3 + row * plan.rowHeight, plan.rowHeight - 1);
    }
  });
  map.setAttribute('height', plan.bands * plan.bandHeight - bandGap);
  map.replaceChildren(
    ...Object.entries(paths).map(([colour, cells]) => svg('path', {class: colour, d: cells.join('')})),
    ...Array.from({length: plan.bands}, (_, band) => labels(plan, band, view.groups.length)).flat());
  document.getElementById('map-title').textContent = plan.byNode ? 'Groups by nodes' : 'Groups by seats: each cell is a node';

  return event => {
    const box = map.getBoundingClientRect();
    const column = Math.floor((event.clientX - box.left - labelWidth) / plan.columnWidth);
    return column < 0 ? -1 : Math.floor((event.clientY - box.top) / plan.bandHeight) * plan.columns + column;
  };
}

