// Runs after the page's own script, and leaves its verdict in an <output>.
(async () => {
  const rest = () => new Promise(resolve => setTimeout(resolve, 5000));
  const press = (within, text) => [...$(within).querySelectorAll("button")].find(b => b.textContent === text).click();
  const want = (what, got, wanted) => { if (got !== wanted) throw new Error(`${what} is "${got}", and not "${wanted}"`); };
  await rest();
  want("the header", $("health").textContent,
    "kernels: 8 running · instances: 8 up · keepers: 1 up, 1 down · take-overs: 0 · keepers missing: 9 · cut off: 6-8 · messages delayed by 5 ms");
  await fetch("replace?up");
  await rest();
  want("the number of cells", $("cores").querySelectorAll("button").length, 258);
  want("the last of the waits", $("blocked").lastChild.textContent, "and 252 more, which `rookery status` lists");
  const [, name, , state, , cores] = $("jobs").firstChild.children;
  want("the state", state.textContent, "finished: 139");
  want("what is cut off the state", state.scrollWidth - state.clientWidth, 0);
  want("the tooltip", name.title, "long".repeat(20));
  want("the job's cores", cores.textContent, "2-4, 200");

  press("cores", "257");
  for (const answer of [false, true]) {
    window.confirm = () => answer;
    press("faults", "wipe");
    await rest();
  }
  await fetch("replace?down");
  await rest();
  want("the header", $("health").textContent, "The chip is down: no instance runs.");
  want("the waits", $("blocked").textContent, "");
  press("faults", "restart");
  await rest();
  want("the error", $("error").textContent, "refused\n");
  await fetch("replace?up");
  await rest();
  want("the error", $("error").textContent, "");
  return "all is well";
})().catch(String).then(verdict => add(document.body, "output", verdict));
