// Whatever comes from a node goes into the page as text, never as markup.

const mostRows = 12, trendLength = 60;
const $ = id => document.getElementById(id);
const whole = n => Math.round(n).toLocaleString('en');
const trends = {rate: [], wait: []};
let view, groupAt, nextRefresh;

function element(tag, ...children) {
  const node = document.createElement(tag);
  node.append(...children);
  return node;
}

function marked(state, text) {
  return element('span', Object.assign(element('i'), {className: state}), text);
}

function fillTable(table, headings, rows) {
  const row = (tag, cells) => element('tr', ...cells.map(cell => element(tag, cell)));
  table.replaceChildren(row('th', headings), ...rows.map(cells => row('td', cells)));
}

function millis(seconds) {
  return seconds ? `${(1000 * seconds).toFixed(seconds < .1 ? 1 : 0)} ms` : '–';
}

function age(seconds) {
  const [size, unit] = [[86400, 'd'], [3600, 'h'], [60, 'min']].find(([size]) => seconds >= 2 * size) ?? [1, 's'];
  return `${Math.floor(seconds / size)} ${unit}`;
}

// listed words the counts that are not zero.
function listed(counts, otherwise) {
  return Object.entries(counts).filter(([, n]) => n > 0).map(([what, n]) => `${whole(n)} ${what}`).join(', ') || otherwise;
}

async function ask(path) {
  const token = sessionStorage.getItem('token');
  const response = await fetch(path, {headers: token ? {Authorization: `Bearer ${token}`} : {}, signal: AbortSignal.timeout(20000)});
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), {denied: response.status === 401 || response.status === 403});
  return body;
}

function announce(health, summary, advice) {
  $('banner').className = health;
  $('summary').textContent = summary;
  $('advice').textContent = advice;
}

function showTrend(name, value) {
  const values = trends[name] = [...trends[name], value].slice(-trendLength), top = Math.max(...values) || 1;
  const points = values.map((v, i) => `${110 * i / Math.max(values.length - 1, 1)},${28 - 28 * v / top}`);
  $(`${name}-line`).replaceChildren(svg('polyline', {points: points.join(' ')}));
}

function describeBooks({under_way = [], retention = [], space = []} = {}) {
  const period = seconds => seconds % 86400 ? `${whole(seconds)} s` : `${whole(seconds / 86400)} days`;
  const lists = {
    'Under way': under_way.map(({retire, span}) => `${retire ? 'retiring' : 'sealing'} ${span.name ?? `in ${span.prefix}*`}`),
    'Retention': retention.map(rule => `${rule.prefix}* for ${period(rule.keep_seconds)}${rule.paused ? ' (paused)' : ''}`),
    'Most space': space.slice(0, 4).map(({prefix, bytes}) => `${prefix ? `${prefix}*` : 'other names'} ${(bytes / 1e6).toFixed(1)} MB`),
  };
  return Object.entries(lists).filter(([, items]) => items.length).map(([name, items]) => `${name}: ${items.join(', ')}`).join(' · ');
}

function showFigures() {
  const {traffic, counts, nodes} = view, count = state => nodes.filter(n => n.state === state).length;
  const texts = {
    'identity': `cluster ${view.cluster.slice(0, 8)} · map version ${view.map_version} · seen from ${view.seen_from}`,
    'homes': view.homes ? `Home rules: ${view.homes.map(rule => `${rule.prefix}* in ${rule.zone}`).join(', ')}` : '',
    'healing': `Healing: ${view.healing.summary}`,
    'books': describeBooks(view.books),
    'nodes-up': `${whole(count('up'))} of ${whole(nodes.length)}`,
    'nodes-note': listed({'down': count('down'), 'lost': count('lost'), 'drained': count('drained'), 'catching up': count('catching-up'), 'with a full disk': count('disk-full'), 'with a hung disk': count('disk-hung')}, 'all vote'),
    'groups-full': `${whole(counts.full)} of ${whole(view.groups.length)}`,
    'groups-note': listed({'stopped': counts.stopped, 'at a bare majority': counts.fragile, 'short': counts.short}, 'none is short'),
    'rate': whole(traffic.decisions_per_second),
    'rate-note': `${whole(traffic.requests_per_second)} requests, ${whole(traffic.refusals_per_second)} refused`,
    'wait': millis(traffic.p99_seconds),
    'wait-note': traffic.p50_seconds ? `median ${millis(traffic.p50_seconds)}` : 'no proposals just now',
  };
  for (const [id, text] of Object.entries(texts)) $(id).textContent = text;
  showTrend('rate', traffic.decisions_per_second);
  showTrend('wait', traffic.p99_seconds);
}

function nodeRow(n) {
  const progress = n.missing_records ? ` ${Math.floor(100 * n.records / (n.records + n.missing_records))}%` : '';
  const state = marked(n.state, n.state.replace('-', ' ') + progress + ['leaving', 'spare', 'away', 'slow'].map(mark => n[mark] ? `, ${mark}` : '').join(''));
  const known = [n.name, n.address + (n.zone ? ` @ ${n.zone}` : ''), state, `${n.voting} of ${n.replicas}`];
  if (n.state === 'down') return [...known, ...Array(6).fill('–')];
  return [...known, whole(n.records), whole(n.traffic.requests_per_second), millis(n.traffic.p99_seconds),
    n.can_stop ? 'yes' : element('strong', 'no'), age(n.uptime_seconds), n.release];
}

function showNodes() {
  const wanted = $('filter').value.trim().toLowerCase();
  const group = view.groups[wanted.match(/^group (\d+)$/)?.[1]];
  const matches = n => group ? group.replicas.some(r => r.node === n.name)
    : `${n.name} ${n.address} ${n.zone ?? ''} ${n.state.replace('-', ' ')}`.toLowerCase().includes(wanted);
  const nodes = view.nodes.filter(matches), concern = n => n.state !== 'up' ? 2 : n.can_stop ? 0 : 1;
  if (nodes.length > mostRows) nodes.sort((a, b) => concern(b) - concern(a));
  fillTable($('nodes'), ['Node', 'Address', 'State', 'Replicas voting', 'Records', 'Requests/s', 'p99', 'Safe to stop', 'Up for', 'Release'],
    nodes.slice(0, mostRows).map(nodeRow));
  $('more').textContent = nodes.length > mostRows ? `and ${whole(nodes.length - mostRows)} more, none worse off` : '';
}

function askForToken(error) {
  announce('', 'Sign in with a token that may observe.', sessionStorage.getItem('token') ? `That one was refused: ${error.message}.` : '');
  $('login').hidden = false;
}

async function refresh() {
  try {
    view = await ask('v1/overview');
    const troubled = view.groups.findIndex(g => g.trouble);
    announce(view.health, view.summary, troubled < 0 ? '' : `Group ${troubled}: ${view.groups[troubled].trouble}`);
    $('live').hidden = false;
    $('live').className = '';
    showFigures();
    showNodes();
    groupAt = drawMap($('map'), view);
  } catch (error) {
    $('live').className = 'stale';
    if (error.denied) return askForToken(error); // asking again would only count as more denials
    announce('down', 'This node gives no overview.', `${error.message}. Any other node serves the same page.`);
  }
  clearTimeout(nextRefresh);
  // A tab in the background draws no frames, and so asks nothing.
  nextRefresh = setTimeout(() => requestAnimationFrame(refresh), 1000 * (view?.refresh_seconds ?? 1));
}

const bytes = (proposal, field) => proposal[field] ?? `(base64) ${proposal[`${field}_base64`]}`;

function holdingRow(h) {
  const proposal = () => `“${bytes(h.proposal, 'value').slice(0, 40)}”`;
  const holds = h.error ? `unknown: ${h.error}` : !h.proposal ? 'no vote' : h.decided ? `the decision ${proposal()}` : `a vote for ${proposal()}`;
  const state = h.state ? marked(h.state === 'voting' ? 'up' : 'catching-up', h.state) : marked('down', 'no answer');
  return [h.seat + (h.home ? ' (home)' : ''), h.node, state, h.promised ?? '–', h.voted ?? '–', holds];
}

// lookUp shows the slot that the address names, so that a look-up can be linked to.
async function lookUp() {
  const slot = new URLSearchParams(location.hash.slice(1)).get('slot');
  $('inspection').hidden = !slot;
  if (!slot) return;
  $('slot').value = $('inspected').textContent = slot;
  let facts;
  try {
    const {group, decision, replicas} = await ask(`v1/inspect?slot=${encodeURIComponent(slot)}`);
    facts = decision ? {'Decided': bytes(decision, 'value'), 'Won by key': bytes(decision, 'key'), 'Proposed at': decision.at, 'Group': group}
      : {'Decided': 'Not that these replicas know. Only a read can tell for sure.', 'Group': group};
    fillTable($('holdings'), ['Seat', 'Node', 'State', 'Promised', 'Voted', 'Holds'], replicas.map(holdingRow));
  } catch (error) {
    facts = {'No answer': error.message};
    $('holdings').replaceChildren();
  }
  $('decision').replaceChildren(...Object.entries(facts).flatMap(([name, fact]) => [element('dt', name), element('dd', fact)]));
}

function showSlot(slot) {
  history.replaceState(null, '', slot ? `#${new URLSearchParams({slot})}` : location.pathname);
  lookUp();
}

$('lookup').onsubmit = event => {
  event.preventDefault();
  showSlot($('slot').value);
};
$('login').onsubmit = event => {
  event.preventDefault();
  sessionStorage.setItem('token', $('token').value.trim());
  $('token').value = '';
  $('login').hidden = true;
  lookUp();
  refresh();
};
$('map').onmousemove = event => {
  const id = groupAt(event), group = view.groups[id];
  if (group) $('pointed').textContent = `Group ${id}, ${group.voters} voting: ${group.replicas.map(r => `${r.node} ${r.state}`).join(' · ')}`;
};
$('map').onclick = event => {
  const id = groupAt(event);
  $('filter').value = view.groups[id] ? `group ${id}` : '';
  showNodes();
};
$('close').onclick = () => showSlot('');
$('filter').oninput = showNodes;
onhashchange = lookUp;
onresize = () => groupAt = view && drawMap($('map'), view);
lookUp();
refresh();
