// Draws /v1/status once a second. Text from the cluster reaches the page only through el(), as
// text nodes and properties, never as markup.

const REFRESH_MS = 1000;
const TIMEOUT_MS = 5000;
// Reports climb the tree hop by hop, so a healthy listener always looks a little behind.
const BEHIND_ENTRIES = 10000;
const TABLE_ROWS = 6;
// With more listeners than this, the tree shows squares without names.
const NAMED_CELLS = 40;

const byId = id => document.getElementById(id);
const count = number => number.toLocaleString("en");
let latest;
let token = "";

function el(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// Judging

/** Only the leader knows how the voters are doing, and it always reaches itself. */
const knowsVoters = status => status.voters.some(voter => voter.reachable);

const entriesBehind = (status, index) => Math.max(0, status.commitIndex - index);

function judgeVoter(status, voter) {
  if (voter.id === status.leader?.id) return {tone: "good", label: "leader"};
  if (!knowsVoters(status)) return {tone: "unknown", label: "unknown"};
  if (!voter.reachable) return {tone: "bad", label: "unreachable"};
  if (voter.joining) return {tone: "warn", label: "joining"};
  if (!voter.verified) return {tone: "warn", label: "unverified"};
  return {tone: "good", label: "follower"};
}

function judgeListener(status, listener) {
  if (listener.missing) return {...listener, rank: 0, tone: "bad", label: "missing"};
  const behind = entriesBehind(status, listener.appliedIndex);
  if (!listener.ready) return {...listener, behind, rank: 0, tone: "bad", label: "not serving"};
  if (behind > BEHIND_ENTRIES) return {...listener, behind, rank: 1, tone: "warn", label: "behind"};
  return {...listener, behind, rank: 2, tone: "good", label: "serving"};
}

function findings(status, listeners) {
  const found = [];
  if (!status.leader?.id) found.push(["bad", "No leader is known: writes and default reads are refused."]);
  if (status.clockProblem) found.push(["bad", status.clockProblem]);
  if (status.spaceProblem) found.push(["bad", status.spaceProblem]);
  if (status.forwardingProblem) found.push(["bad", `${status.id}: ${status.forwardingProblem}`]);
  if (status.disk?.shortOfSpace) found.push(["warn", `${status.id} is short of disk space.`]);
  if (!status.ready) found.push(["bad", `${status.id} is not ready. ${status.problem ?? ""}`]);
  if (status.catchUp) {
    const {source, copiedBytes, totalBytes} = status.catchUp;
    const percent = Math.floor(100 * copiedBytes / Math.max(1, totalBytes));
    found.push(["warn", `${status.id} is copying a checkpoint from ${source ?? "a peer"}: ${percent}%.`]);
  }
  for (const voter of status.voters) {
    const {tone, label} = judgeVoter(status, voter);
    if (tone === "bad" || tone === "warn") found.push(["warn", `${voter.id} is ${label}.`]);
    if (voter.slow) found.push(["warn", `${voter.id} is slow: it takes ${voter.slow}.`]);
  }
  if (!listeners.some(listener => listener.ready)) {
    found.push([listeners.length > 0 ? "bad" : "warn", "No listener is serving, so the voters answer every read."]);
  }
  for (const label of ["missing", "not serving", "behind"]) {
    const total = listeners.filter(listener => listener.label === label).length;
    if (total > 0) found.push(["warn", `${count(total)} ${total === 1 ? "listener is" : "listeners are"} ${label}.`]);
  }
  if (found.length > 0) return found.sort(([a], [b]) => (b === "bad") - (a === "bad"));
  return [["good", knowsVoters(status) ? "All nodes are healthy." : `${status.id} is healthy. It has no report on the voters.`]];
}

/** Splits the tree into branches, each a list of levels. Reports of different ages may form a cycle. */
function branches(listeners) {
  const ids = new Set(listeners.map(listener => listener.id));
  const children = Map.groupBy(listeners, listener => listener.parent);
  const drawn = new Set();
  const result = [];
  for (const top of [...listeners.filter(listener => !ids.has(listener.parent)), ...listeners]) {
    const levels = [];
    for (let level = [top]; (level = level.filter(node => !drawn.has(node))).length > 0; ) {
      level.forEach(node => drawn.add(node));
      levels.push(level);
      level = level.flatMap(node => children.get(node.id) ?? []);
    }
    if (levels.length > 0) result.push(levels);
  }
  return result;
}

// Drawing

function showVerdict(tone, text) {
  byId("verdict").className = tone;
  // A screen reader announces every change, so an unchanged verdict is left alone.
  if (byId("verdict").textContent !== text) byId("verdict").textContent = text;
}

function row(texts, {tone, label}, behind) {
  return el("tr", {},
      ...texts.map(text => el("td", {}, text ?? "–")),
      el("td", {className: `state ${tone}`}, label),
      el("td", {className: "number"}, behind));
}

function drawFigures(status, listeners) {
  const serving = listeners.filter(listener => listener.ready).length;
  const figures = {
    "Leader": status.leader?.id ?? "none",
    "Term": count(status.term),
    "Committed index": count(status.commitIndex),
    "Voters that may still fail": status.spareVoters ?? "unknown",
    "Listeners serving": `${count(serving)} of ${count(listeners.length)}`,
    "This node's staleness": status.ready ? `${count(status.stalenessMs)} ms` : "not ready",
  };
  byId("figures").replaceChildren(...Object.entries(figures).map(
      ([name, value]) => el("div", {}, el("dt", {}, name), el("dd", {}, value))));
}

function drawVoters(status) {
  byId("voters").replaceChildren(...status.voters.map(voter => row(
      [voter.id, voter.address],
      judgeVoter(status, voter),
      knowsVoters(status) ? count(entriesBehind(status, voter.matchIndex)) : "–")));
}

function drawListeners(listeners) {
  const wanted = byId("search").value.trim();
  const found = listeners
      .filter(listener => `${listener.id} ${listener.address}`.includes(wanted))
      .sort((a, b) => (b.id === wanted) - (a.id === wanted) || a.rank - b.rank);
  byId("listeners").replaceChildren(...found.slice(0, TABLE_ROWS).map(listener =>
      row([listener.id, listener.address, listener.parent], listener, listener.missing ? "–" : count(listener.behind))));
  byId("listeners-note").textContent =
      found.length > TABLE_ROWS ? `${TABLE_ROWS} of ${count(found.length)}, troubled ones first.`
      : found.length === 0 ? "None." : "";
}

function drawTree(listeners) {
  const cell = listener => el("span", {
    className: `cell ${listener.tone}`,
    title: `${listener.id}: ${listener.label}`,
    onpointerdown: () => { byId("search").value = listener.id; draw(); },
  }, ...(listeners.length <= NAMED_CELLS ? [listener.id] : []));
  const card = levels => {
    const top = levels[0][0];
    return el("div", {className: "branch"},
        el("h3", {}, el("small", {}, `${top.parent ?? "no parent"} → `), top.id),
        ...levels.map(level => el("div", {className: "level"}, ...level.map(cell))));
  };
  byId("tree").replaceChildren(...branches(listeners).map(card));
}

function draw() {
  const status = latest;
  const order = new Intl.Collator("en", {numeric: true});
  const missing = status.missingListeners.map(listener => ({...listener, missing: true}));
  const listeners = [...status.listeners, ...missing]
      .map(listener => judgeListener(status, listener))
      .sort((a, b) => order.compare(a.id, b.id));
  document.title = `${status.id} · quarry-meta`;
  byId("viewpoint").textContent = `cluster ${status.clusterId}, as seen by ${status.id} (${status.role})`;
  drawFigures(status, listeners);
  drawVoters(status);
  drawListeners(listeners);
  drawTree(listeners);
  return findings(status, listeners);
}

// Fetching

async function refresh() {
  const main = document.querySelector("main");
  try {
    const response = await fetch("v1/status?tree=true", {
      headers: token ? {Authorization: `Bearer ${token}`} : {},
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    byId("login").hidden = response.status !== 401 && response.status !== 403;
    const body = await response.json();
    if (!response.ok) throw new Error(body.message);
    latest = body;
    const found = draw();
    showVerdict(found[0][0], found.map(([, text]) => text).join("\n"));
    main.hidden = false;
    main.classList.remove("outdated");
  } catch (error) {
    showVerdict("bad", `No status from this node: ${error.message}.${latest ? " What follows is out of date." : ""}`);
    main.classList.add("outdated");
  }
  setTimeout(refresh, REFRESH_MS);
}

byId("search").oninput = draw;
byId("login").onsubmit = event => {
  event.preventDefault();
  token = byId("token").value.trim();
};
refresh();
