// What a guest has named reaches the page only as textContent.
"use strict";
const $ = id => document.getElementById(id);
const token = new URLSearchParams(location.search).get("token");
const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const rates = [
  ["instructions", "instructions"], ["state_changes", "state changes"], ["cross_kernel_changes", "across kernels"],
  ["migrations", "migrations"], ["page_transfers", "page transfers"], ["messages", "messages"], ["commits", "commits"],
].map(([key, name]) => ({ key, name, history: [], byKernel: [] }));
const mostJobs = 50; // that the server lists
const cells = [], chosen = new Set(), samples = [];
const unanswered = "Not known, since not every kernel answers.";
let shown = rates[0], latest, following = false, lastClicked = 0, lastMove = 0, layout = "", coresOfJobs = {};

async function ask(path, method = "GET") {
  const response = await fetch(path, { method, headers: { Authorization: "Bearer " + token } });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function add(parent, tag, text = "", className = "") {
  return parent.appendChild(Object.assign(document.createElement(tag), { textContent: text, className }));
}

function addRow(table, texts) {
  const row = add(table, "tr");
  for (const text of texts) add(row, "td", text).title = text; // since a cell may cut it
  return row;
}

// every rests after each round for several times as long as that took, so a slow chip is asked less.
async function every(milliseconds, round, complain) {
  for (;;) {
    const began = performance.now();
    if (!document.hidden) await round().catch(complain);
    const rest = Math.min(Math.max(milliseconds, 3 * (performance.now() - began)), 10 * milliseconds);
    await new Promise(resolve => setTimeout(resolve, rest));
  }
}

function makeRates() {
  for (const rate of rates) {
    rate.button = add($("rates"), "button", rate.name + " / s");
    rate.figure = add(rate.button, "b", "–");
    rate.canvas = Object.assign(add(rate.button, "canvas"), { width: 300, height: 52 });
    rate.button.onclick = () => { shown = rate; draw(); };
  }
}

// spans writes sorted numbers like "0-3, 7".
function spans(ids) {
  const runs = [];
  for (const id of ids) if (runs.at(-1)?.[1] === id - 1) runs.at(-1)[1] = id; else runs.push([id, id]);
  return runs.map(([first, last]) => first === last ? first : `${first}-${last}`).join(", ");
}

// makeCells gives each keeper a cell too, so that it can be chosen.
function makeCells({ kernels, keepers }) {
  $("cores").replaceChildren();
  $("arrows").replaceChildren();
  cells.length = 0;
  const dense = kernels.length > 300;
  $("cores").classList.toggle("dense", dense);
  $("cores").style.setProperty("--size", dense ? "15px" : kernels.length > 64 ? "30px" : "52px");
  let group;
  for (const k of [...kernels, ...keepers]) {
    const title = k.core_type === undefined ? "keepers" : k.core_type + " cores";
    if (title !== group?.previousSibling.textContent) {
      add($("cores"), "h2", title);
      group = add($("cores"), "div", "", "type");
    }
    cells[k.id] = add(group, "button", k.id, "core");
    cells[k.id].onclick = event => choose(k.id, event.shiftKey);
  }
  for (const id of chosen) if (!cells[id]) chosen.delete(id);
}

function choose(id, range) {
  if (range) for (let i = Math.min(id, lastClicked); i <= Math.max(id, lastClicked); i++) cells[i] && chosen.add(i);
  else if (!chosen.delete(id)) chosen.add(id);
  lastClicked = id;
  draw();
}

// A kernel's counts mean nothing while it is being taken over.
function measure(before, now) {
  const seconds = (new Date(now.time) - new Date(before.time)) / 1000;
  if (seconds <= 0) return;
  for (const rate of rates) {
    rate.byKernel = now.kernels.map(k => {
      const was = before.kernels[k.id];
      return k.state === "running" && was.state === "running" ? Math.max(0, k[rate.key] - was[rate.key]) / seconds : 0;
    });
    rate.history = [...rate.history.slice(-59), rate.byKernel.reduce((a, b) => a + b, 0)];
  }
}

function drawRate(rate) {
  rate.button.setAttribute("aria-pressed", rate === shown);
  rate.figure.textContent = !rate.history.length ? "–" : short(Math.round(rate.history.at(-1)));
  const { width, height } = rate.canvas, pen = rate.canvas.getContext("2d"), top = Math.max(1, ...rate.history);
  pen.clearRect(0, 0, width, height);
  pen.fillStyle = "#3b82f699";
  rate.history.forEach((x, i) => pen.fillRect(width - (rate.history.length - i) * 5, height, 4, -height * x / top));
}

const cutOff = faults => [...new Set([...(faults.cuts ?? []).flat(), ...(faults.mute ?? [])])].sort((a, b) => a - b);

function drawCores({ kernels, instances, keepers, faults }) {
  const top = Math.max(1, ...shown.byKernel), cut = new Set(cutOff(faults));
  cells.forEach((cell, id) => {
    cell.classList.toggle("cut", cut.has(id));
    cell.setAttribute("aria-pressed", chosen.has(id));
  });
  for (const { id, state, reason } of keepers) {
    cells[id].classList.toggle("stopped", state !== "up");
    cells[id].title = `keeper ${id}: ${state}\n${reason ?? ""}`;
  }
  $("scale").textContent = `full colour: ${short(Math.round(top))} ${shown.name} / s`;
  for (const k of kernels) {
    const cell = cells[k.id], rate = shown.byKernel[k.id] ?? 0;
    cell.style.setProperty("--heat", Math.sqrt(rate / top).toFixed(2));
    cell.classList.toggle("stopped", k.state !== "running");
    cell.classList.toggle("moved", k.instance !== k.id && k.instance >= 0);
    cell.title = `kernel ${k.id}: ${k.state}${k.instance >= 0 ? " on instance " + k.instance : ""}\n` +
      `instance ${k.id}: ${instances[k.id].state}\n${short(Math.round(rate))} ${shown.name} / s\n${k.reason ?? (k.waits_for && "waits for " + k.waits_for) ?? instances[k.id].reason ?? ""}`;
  }
}

function tally(list) {
  const counts = new Map();
  for (const { state } of list) counts.set(state, (counts.get(state) ?? 0) + 1);
  return [...counts].map(([state, n]) => `${n} ${state}`).join(", ");
}

function drawUsage({ usage, jobs, queued }) {
  const size = bytes => bytes === null ? "–" : bytes < 2 ** 30 ? `${(bytes / 2 ** 20).toFixed(0)} MiB` : `${(bytes / 2 ** 30).toFixed(1)} GiB`;
  $("usage").replaceChildren();
  for (const h of usage) {
    const sizes = [h.memory_bytes, h.memory_used_bytes, h.memory_files_bytes, h.disk_bytes, h.disk_free_bytes];
    addRow($("usage"), [h.host ?? "this", ...sizes.map(size)]).className = h.memory_full || h.disk_full ? "trouble" : "";
  }
  $("counts").textContent = !jobs ? unanswered : `${jobs.unfinished} running or queued (${queued.for_cores} for cores, ${queued.for_memory} for memory) · ${jobs.finished} to be collected`;
}

// forgetProcesses takes away all that came of a survey, and says why. What is old must not pass for the present.
function forgetProcesses(why) {
  for (const id of ["processes", "calls", "pages", "moves", "arrows"]) $(id).replaceChildren();
  samples.length = 0;
  coresOfJobs = {};
  $("total").textContent = why;
}

function forgetLists(why) {
  $("jobs").replaceChildren();
  forgetProcesses(why);
}

// forgetStatus is for a page that has lost its server.
function forgetStatus(error) {
  latest = undefined;
  layout = "";
  Object.assign($("health"), { textContent: "No answer: " + error.message, className: "trouble" });
  for (const id of ["usage", "counts", "blocked", "scale", "cores"]) $(id).replaceChildren();
  for (const rate of rates) {
    Object.assign(rate, { history: [], byKernel: [] });
    drawRate(rate);
  }
  forgetLists("Not known.");
}

async function updateJobs() {
  if (!latest || !$("follow").checked) return;
  const list = await ask("jobs");
  if (!latest || !$("follow").checked) return;
  $("jobs").replaceChildren();
  for (const j of list ?? []) {
    const state = j.waits_for ? `${j.state} for ${j.waits_for}` : j.status === null ? j.state : `${j.state}: ${j.status}`, command = j.args?.join(" ") ?? "";
    addRow($("jobs"), [j.id, j.name ?? "", j.owner ?? "", state, j.seconds.toFixed(0), spans(coresOfJobs[j.family] ?? []), command]);
  }
  const more = latest.jobs && list?.length === mostJobs ? latest.jobs.unfinished + latest.jobs.finished - mostJobs : 0;
  if (more > 0) addRow($("jobs"), [`and ${more} more`]).firstChild.colSpan = 7;
}

// describeFaults names those that have been injected.
function describeFaults(faults) {
  const { cuts, mute, delay, ...others } = faults, cut = cutOff(faults);
  return [
    ...cut.length ? ["cut off: " + spans(cut)] : [], ...delay ? [`messages delayed by ${delay / 1e6} ms`] : [],
    ...Object.keys(others).map(kind => "fault: " + kind.replace("_", " ")),
  ];
}

const isDown = ({ instances, keepers }) => [...instances, ...keepers].every(i => i.state === "down");

function drawHealth() {
  const { kernels, instances, keepers, counters, warnings } = latest, mostLines = 4;
  const faults = describeFaults(latest.faults), missing = keepers.filter(k => k.state !== "up").map(k => k.id);
  $("health").textContent = isDown(latest) ? "The chip is down: no instance runs." : [
    `kernels: ${tally(kernels)}`, `instances: ${tally(instances)}`,
    ...keepers.length ? [`keepers: ${tally(keepers)}`] : [], `take-overs: ${counters.takeovers}`,
    ...missing.length ? ["keepers missing: " + spans(missing)] : [], ...faults,
  ].join(" · ");
  const sound = !warnings.length && !faults.length && !missing.length && kernels.every(k => k.state === "running") && instances.every(i => i.state === "up");
  $("health").className = sound ? "" : "trouble";
  const lines = isDown(latest) ? [] : [
    ...latest.blocked.map(b => b.text),
    ...latest.broken_links.map(({ between, a, b, via }) => `the link between ${between} ${a} and ${b} is broken: traffic goes round by ${via}`),
  ];
  if (lines.length > mostLines + 1) lines.push(`and ${lines.splice(mostLines).length} more, which \`rookery status\` lists`);
  $("blocked").replaceChildren();
  for (const text of [...warnings, ...lines]) add($("blocked"), "li", text);
}

function draw() {
  if (!latest) return;
  drawHealth();
  rates.forEach(drawRate);
  drawCores(latest);
  drawUsage(latest);
  const ids = [...chosen].sort((a, b) => a - b);
  $("chosen").textContent = !ids.length ? "Click cores to choose their instances. Shift-click takes a range." :
    ids.length > 12 ? `${ids.length} instances, from ${ids[0]} to ${ids.at(-1)}` : "Instances " + ids.join(", ");
  for (const button of $("faults").children) button.disabled = !ids.length && button.textContent !== "heal";
}

async function updateStatus() {
  const now = await ask("status");
  const before = layout;
  layout = JSON.stringify([now.kernels.map(k => k.core_type), now.keepers.map(k => k.id)]);
  if (layout === before) measure(latest, now); else makeCells(now);
  if (latest && isDown(latest) !== isDown(now)) $("error").textContent = "";
  if (!now.jobs && (latest?.jobs || !latest)) forgetLists(unanswered); // a survey would wait long before it failed
  latest = now;
  draw();
  if (following) return;
  following = true;
  every(2000, updateJobs, () => $("jobs").replaceChildren());
  every(2000, updateProcesses, error => forgetProcesses("Not known: " + error.message));
}

// drawWaits ranks the calls or the pages that threads were found waiting for.
function drawWaits(kind) {
  const sums = new Map(), most = 6;
  for (const [name, threads] of samples.flatMap(s => Object.entries(s[kind]))) sums.set(name, (sums.get(name) ?? 0) + threads);
  const ranked = [...sums].sort((a, b) => b[1] - a[1]), total = list => list.reduce((sum, [, n]) => sum + n, 0), all = total(ranked);
  if (ranked.length > most + 1) ranked.push([`${ranked.length - most} others`, total(ranked.splice(most))]);
  $(kind).replaceChildren();
  for (const [name, sum] of ranked) {
    const row = addRow($(kind), [name, (sum / samples.length).toFixed(1)]);
    row.style.setProperty("--share", `${100 * sum / all}%`);
  }
  if (!ranked.length) addRow($(kind), ["none"]);
}

function addShape(tag, attributes) {
  const shape = $("arrows").appendChild(document.createElementNS("http://www.w3.org/2000/svg", tag));
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
}

// drawMoves shows the latest migrations since the last sample: as few as can be told apart.
function drawMoves(moves) {
  const fresh = moves.filter(m => m.time > lastMove).sort((a, b) => b.time - a.time).slice(0, 16);
  const foot = cell => [cell.offsetLeft + cell.offsetWidth / 2, cell.offsetTop + cell.offsetHeight - 5]; // below its number
  const ends = fresh.map(m => [...foot(cells[m.from]), ...foot(cells[m.to])]);
  $("arrows").replaceChildren();
  for (const [x, y, toX, toY] of ends) {
    const bend = `${(x + toX) / 2 + (toY - y) / 8} ${(y + toY) / 2 - (toX - x) / 8}`;
    addShape("path", { d: `M${x} ${y} Q${bend} ${toX} ${toY}`, pathLength: 1 });
    addShape("circle", { cx: toX, cy: toY, r: 3 });
  }
  $("moves").replaceChildren();
  for (const m of fresh.slice(0, 3)) addRow($("moves"), [`thread ${m.tid}`, `${m.from} → ${m.to}`]);
  if (!fresh.length) addRow($("moves"), ["none"]);
  lastMove = fresh[0]?.time ?? lastMove;
}

async function updateProcesses() {
  if (!latest || !$("follow").checked) return;
  const { total, list, cores, sample } = await ask("processes");
  if (!latest || !$("follow").checked) return;
  coresOfJobs = cores ?? {};
  if (samples.push(sample) > 10) samples.shift();
  ["calls", "pages"].forEach(drawWaits);
  drawMoves(sample.moves ?? []);
  $("total").textContent = `${total} in all`;
  $("processes").replaceChildren();
  for (const p of list ?? []) {
    const command = p.args?.join(" ") ?? `[${p.name}]`;
    addRow($("processes"), [p.pid, p.kernel, p.state, p.threads, p.cpu_seconds.toFixed(2), command.replace(/^\S*\//, "")]).lastChild.title = command;
  }
}

$("faults").onclick = ({ target }) => {
  if (target.tagName !== "BUTTON") return;
  if (target.textContent === "wipe" && !confirm(`Empty the disks of instances ${spans([...chosen].sort((a, b) => a - b))}?`)) return;
  $("error").textContent = "";
  ask(`fault/${target.textContent}?instances=${[...chosen]}`, "POST").catch(error => { $("error").textContent = error.message; });
};
$("follow").onchange = ({ target }) => forgetLists(target.checked ? "" : "Not followed.");
makeRates();
every(1000, updateStatus, forgetStatus);
