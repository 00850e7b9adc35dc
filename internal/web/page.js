// What a guest has named reaches the page only as textContent.
"use strict";
const $ = id => document.getElementById(id);
const token = new URLSearchParams(location.search).get("token");
const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;
const rates = [
  ["instructions", "instructions"], ["state_changes", "state changes"], ["cross_kernel_changes", "across kernels"],
  ["migrations", "migrations"], ["page_transfers", "page transfers"], ["messages", "messages"], ["commits", "commits"],
].map(([key, name]) => ({ key, name, history: [], byKernel: [] }));
const cells = [], chosen = new Set(), samples = [];
let shown = rates[0], latest, lastClicked = 0;

async function ask(path, method = "GET") {
  const response = await fetch(path, { method, headers: { Authorization: "Bearer " + token } });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function add(parent, tag, text = "", className = "") {
  return parent.appendChild(Object.assign(document.createElement(tag), { textContent: text, className }));
}

// every starts each round when the last has ended, so a slow chip is not asked more.
async function every(milliseconds, round, complain) {
  for (;;) {
    if (!document.hidden) await round().catch(complain);
    await new Promise(resolve => setTimeout(resolve, milliseconds));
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

function makeCells(kernels) {
  const dense = kernels.length > 300;
  $("cores").classList.toggle("dense", dense);
  $("cores").style.setProperty("--size", dense ? "15px" : kernels.length > 64 ? "30px" : "52px");
  let group;
  for (const k of kernels) {
    if (k.core_type !== kernels[k.id - 1]?.core_type) {
      add($("cores"), "h2", k.core_type + " cores");
      group = add($("cores"), "div", "", "type");
    }
    cells[k.id] = add(group, "button", k.id, "core");
    cells[k.id].onclick = event => choose(k.id, event.shiftKey);
  }
}

function choose(id, range) {
  if (range) for (let i = Math.min(id, lastClicked); i <= Math.max(id, lastClicked); i++) chosen.add(i);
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
  if (!rate.history.length) return;
  rate.figure.textContent = short(Math.round(rate.history.at(-1)));
  const { width, height } = rate.canvas, pen = rate.canvas.getContext("2d"), top = Math.max(1, ...rate.history);
  pen.clearRect(0, 0, width, height);
  pen.fillStyle = "#3b82f699";
  rate.history.forEach((x, i) => pen.fillRect(width - (rate.history.length - i) * 5, height, 4, -height * x / top));
}

function drawCores({ kernels, instances, faults }) {
  const top = Math.max(1, ...shown.byKernel), cut = new Set([...(faults.cuts ?? []).flat(), ...(faults.mute ?? [])]);
  $("scale").textContent = `full colour: ${short(Math.round(top))} ${shown.name} / s`;
  for (const k of kernels) {
    const cell = cells[k.id], rate = shown.byKernel[k.id] ?? 0;
    cell.style.setProperty("--heat", Math.sqrt(rate / top).toFixed(2));
    cell.classList.toggle("stopped", k.state !== "running");
    cell.classList.toggle("moved", k.instance !== k.id && k.instance >= 0);
    cell.classList.toggle("cut", cut.has(k.id));
    cell.setAttribute("aria-pressed", chosen.has(k.id));
    cell.title = `kernel ${k.id}: ${k.state}${k.instance >= 0 ? " on instance " + k.instance : ""}\n` +
      `instance ${k.id}: ${instances[k.id].state}\n${short(Math.round(rate))} ${shown.name} / s\n${k.reason ?? instances[k.id].reason ?? ""}`;
  }
}

function tally(list) {
  const counts = new Map();
  for (const { state } of list) counts.set(state, (counts.get(state) ?? 0) + 1);
  return [...counts].map(([state, n]) => `${n} ${state}`).join(", ");
}

function draw() {
  if (!latest) return;
  const { kernels, instances, counters } = latest;
  $("health").textContent = `kernels: ${tally(kernels)} · instances: ${tally(instances)} · take-overs: ${counters.takeovers}`;
  $("health").className = kernels.every(k => k.state === "running") && instances.every(i => i.state === "up") ? "" : "trouble";
  rates.forEach(drawRate);
  drawCores(latest);
  const ids = [...chosen].sort((a, b) => a - b);
  $("chosen").textContent = !ids.length ? "Click cores to choose their instances. Shift-click takes a range." :
    ids.length > 12 ? `${ids.length} instances, from ${ids[0]} to ${ids.at(-1)}` : "Instances " + ids.join(", ");
  for (const button of $("faults").children) button.disabled = !ids.length && button.textContent !== "heal";
}

async function updateStatus() {
  const now = await ask("status");
  if (latest) measure(latest, now); else makeCells(now.kernels);
  if (!latest) $("follow").checked = now.kernels.length <= 256;
  latest = now;
  draw();
}

// drawWaits ranks the calls or the pages that threads were found waiting for.
function drawWaits(kind) {
  const sums = new Map(), most = 6;
  for (const [name, threads] of samples.flatMap(s => Object.entries(s[kind]))) sums.set(name, (sums.get(name) ?? 0) + threads);
  $(kind).replaceChildren();
  for (const [name, sum] of [...sums].sort((a, b) => b[1] - a[1]).slice(0, most)) {
    const row = add($(kind), "tr");
    for (const text of [name, (sum / samples.length).toFixed(1)]) add(row, "td", text);
  }
  if (!sums.size) add(add($(kind), "tr"), "td", "none");
}

async function updateProcesses() {
  if (!$("follow").checked) return;
  const { total, list, waits } = await ask("processes");
  if (samples.push(waits) > 10) samples.shift();
  ["calls", "pages"].forEach(drawWaits);
  $("total").textContent = `${total} in all`;
  $("processes").replaceChildren();
  for (const p of list ?? []) {
    const row = add($("processes"), "tr"), command = p.args?.join(" ") ?? `[${p.name}]`;
    for (const text of [p.pid, p.kernel, p.state, p.threads, p.cpu_seconds.toFixed(2), command.replace(/^\S*\//, "")]) add(row, "td", text);
    row.title = command;
  }
}

$("faults").onclick = ({ target }) => {
  if (target.tagName !== "BUTTON") return;
  $("error").textContent = "";
  ask(`fault/${target.textContent}?instances=${[...chosen]}`, "POST").catch(error => { $("error").textContent = error.message; });
};
makeRates();
every(1000, updateStatus, error => Object.assign($("health"), { textContent: "No answer: " + error.message, className: "trouble" }));
every(2000, updateProcesses, error => { $("total").textContent = "Not every kernel answers: " + error.message; });
