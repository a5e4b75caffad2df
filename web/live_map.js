// The live map. It asks its router for the topology, and for the path to a phone, only while it is on screen.

const REFRESH_MS = 5000;
// A city's topology is megabytes of text for its router to write.
const REFRESH_MS_PER_ROUTER = 4;
const DEAD_ETX = 4096;
const BAD_LOSS = 0.25;
const LISTED = 10;
const STATES = ["clear", "full", "overloaded"];
// On the scale of colours, which ends at half lost.
const FULL_AS_LOSS = 0.37;
const OVERLOADED_AS_LOSS = 0.7;
const IN_A_ROW = 80;
const MOST_STREET_POINTS = 200000;

let nodes = [];
let frame = null;
let trail = [];
let streets = [];  // lines of [longitude, latitude]
let inMetres = null;

// The answer is that of the control socket: one object a line, and then an end.
async function ask(path) {
  const text = await (await fetch(path)).text();
  const lines = text.split("\n").filter(Boolean).map((line) => JSON.parse(line));
  if (lines[0]?.error) throw new Error(lines[0].error);
  if (!lines.pop()?.end) throw new Error("the answer was cut short");
  return lines;
}

const lossOf = (link) => (link.cost >= DEAD_ETX ? 1 : 1 - 1 / Math.sqrt(link.cost));
const isUnheard = (node) => node.properties.state === "unheard";
const phonesAt = (node) => node.properties.phones ?? 0;
const mark = (value) => String.fromCharCode(FIRST_LEVEL + value);

function troubleOf({ properties: { state, since, ready, disk, faults, fault_texts: texts, uplink_state: uplink, shares_id: sharesId } }) {
  if (state === "unheard") return since ? `not heard since ${new Date(since).toLocaleString()}` : "not heard";
  if (ready === null) return "did not answer";
  return [
    disk !== "ok" && "its disk is failing", (uplink === "down" || uplink === "doubtful") && `uplink is ${uplink}`,
    sharesId && "has another router's id", ...texts, faults > texts.length && counted(faults - texts.length, "more fault"),
    !ready && "catching up",
  ].filter(Boolean).join("; ");
}

const rate = (kbps) => (kbps < 1000 ? `${number(kbps)} kbit/s` : `${number(kbps / 1000, 1)} Mbit/s`);

function loadOf({ properties: { carries, uplink_state: uplink } }) {
  return `${counted(carries.phones, "phone")}, ${rate(carries.kbps_in)} in, ${rate(carries.kbps_out)} out`
    + (uplink === "ipv4_only" ? ", IPv4 only" : "");
}

const trafficOf = ({ state, kbps, load, wait_ms: wait, dropped }) =>
  `${state === "clear" ? "" : `${state}, `}${rate(kbps)}, ${percent(load)} load, ${duration(wait)} wait, ${percent(dropped)} dropped`;

// Those of a link's two directions that carry anything.
function directionsOf({ source, target, properties }) {
  return [{ from: source, to: target, ...properties.from_source }, { from: target, to: source, ...properties.from_target }]
    .filter(({ kbps, dropped }) => kbps || dropped);
}

const worstFirst = (a, b) => STATES.indexOf(b.state) - STATES.indexOf(a.state) || b.dropped - a.dropped || b.load - a.load;

function levelOf(link) {
  if (lossOf(link) === 1) return DOWN;
  const strains = directionsOf(link).map(({ state, load }) => (state === "overloaded" ? OVERLOADED_AS_LOSS : load * FULL_AS_LOSS));
  return mark(Math.min(Math.round(Math.max(lossOf(link), ...strains) * LEVELS * Math.SQRT2), LEVELS));
}

function heldBack(what, hops) {
  const hop = hops.find((each) => each.holds_back);
  return hop ? ` What it ${what} is held back from ${hop.name} to ${hop.next_name ?? hop.next}: ${trafficOf(hop.traffic)}.` : "";
}

function radioOf({ radio }) {
  const figures = radio && [
    radio.signal_dbm !== null && `${radio.signal_dbm} dBm`, radio.retries !== null && `${percent(radio.retries)} retries`,
    radio.lost !== null && `${percent(radio.lost)} lost`,
  ];
  return radio ? ` Its radio link is ${radio.poor ? "poor" : "fair"}: ${figures.filter(Boolean).join(", ")}.` : "";
}

function exitsOf({ exits, way_out: wayOut }) {
  const uses = exits.map((exit) =>
    `${exit.name ?? exit.id} (${counted(exit.connections, "connection")}${exit.takes_new ? ", and new ones" : ""}${exit.lost ? ", lost" : ""})`);
  const end = wayOut.at(-1);
  return (uses.length ? ` It leaves by ${uses.join(" and ")}.` : "")
    + (end && end.outcome !== "leaves" ? ` Its way out ends at ${end.name ?? end.id}: ${end.outcome.replaceAll("_", " ")}.` : "");
}

// Each router in turn, outward from the first ones, with the neighbour that it was reached from.
function* spread(first, around) {
  const seen = new Set(first);
  for (const at of seen) {
    for (const next of around[at].filter((other) => !seen.has(other))) {
      seen.add(next);
      yield [next, at];
    }
  }
}

// With no positions at all, routers stand in columns by their hops from one end.
function inColumns(around) {
  const farthest = [...spread([around.findIndex((others) => others.length)].filter((at) => at >= 0), around)].at(-1)?.[0] ?? 0;
  const hops = new Map([[farthest, 0]]);
  for (const [next, from] of spread([farthest], around)) hops.set(next, hops.get(from) + 1);
  const columns = new Map();
  for (const index of new Set([...hops.keys(), ...around.keys()])) {
    const x = hops.get(index) ?? -2;
    columns.set(x, [...(columns.get(x) ?? []), index]);
  }
  const points = [];
  columns.forEach((column, x) => column.forEach((index, row) => (points[index] = [x, (row - (column.length - 1) / 2) / 3])));
  return points;
}

// In metres. A router with no position stands beside a neighbour that has one, or else in rows below the rest.
function layOut(pairs) {
  const around = nodes.map(() => []);
  for (const [a, b] of pairs) {
    around[a].push(b);
    around[b].push(a);
  }
  const placed = [...nodes.keys()].filter((index) => nodes[index].properties.location);
  inMetres = null;
  if (!placed.length) return inColumns(around);
  const narrowing = Math.cos((nodes[placed[0]].properties.location.lat * Math.PI) / 180);
  inMetres = ([lng, lat]) => [lng * 111320 * narrowing, lat * 111320];
  const points = nodes.map(({ properties: { location } }) => location && inMetres([location.lng, location.lat]));
  for (const [next, from] of spread(placed, around)) {
    points[next] = [points[from][0] + 30 * Math.cos(next), points[from][1] + 30 * Math.sin(next)];
  }
  const [xs, ys] = [0, 1].map((axis) => placed.map((index) => points[index][axis]));
  const [west, south] = [Math.min(...xs), Math.min(...ys)];
  const step = Math.max((Math.max(...xs) - west) / IN_A_ROW, 15);
  let count = 0;
  const below = (place) => [west + step * (place % IN_A_ROW), south - 60 - (step / 3) * Math.floor(place / IN_A_ROW)];
  return points.map((point) => point ?? below(count++));
}

// The outlines and lines in any GeoJSON object.
function linesIn(part) {
  if (Array.isArray(part) && typeof part[0]?.[0] === "number") return [part.map(([lng, lat]) => [lng, lat])];
  if (Array.isArray(part)) return part.flatMap(linesIn);
  return part?.type ? linesIn(part.features ?? part.geometries ?? part.geometry ?? part.coordinates) : [];
}

// Gives what to say.
async function takeStreets(file) {
  const lines = linesIn(JSON.parse(await file.text()));
  const points = lines.flat();
  if (points.length > MOST_STREET_POINTS) throw new Error(`it has over ${number(MOST_STREET_POINTS)} points`);
  if (!points.length) throw new Error("it has no lines or polygons");
  if (!points.every(([lng, lat]) => Math.abs(lng) <= 180 && Math.abs(lat) <= 90)) throw new Error("it is not in degrees");
  streets = lines;
  draw();
  try {
    localStorage.streets = JSON.stringify(lines);
  } catch {
    return `${file.name} is too large for this browser to remember.`;
  }
  return inMetres ? `${file.name}: ${counted(lines.length, "line")}.` : "No router has a position, so streets cannot be drawn.";
}

function list(id, texts) {
  byId(id).replaceChildren(...(texts.length ? texts : ["None"]).map((text) => element("li", "", text)));
}

function draw() {
  if (!frame) return;
  const places = trail.map((id) => nodes.findIndex((node) => node.id === id));
  map.streets = inMetres ? streets.map((line) => line.map(inMetres)) : [];
  map.show(frame, "loss", places.filter((place) => place >= 0));
  byId("stretch").textContent = map.stretch > 1.05 ? `height drawn \u00d7${number(map.stretch, 1)}` : "";
}

function showVerdict(tone, text) {
  Object.assign(byId("verdict"), { className: tone, textContent: text });
}

function show(lines) {
  nodes = lines.flatMap((line) => line.node ?? []);
  const links = lines.flatMap((line) => line.link ?? []);
  const places = new Map(nodes.map((node, index) => [node.id, index]));
  const pairs = links.map((link) => [places.get(link.source), places.get(link.target)]);
  const crowds = nodes.map(phonesAt);
  map.place(layOut(pairs).map(([x, y], index) => ({ x, y, label: nodes[index].label, uplink: nodes[index].properties.uplink })), pairs, Math.max(...crowds));
  frame = {
    crowds,
    routers: nodes.map((node) => (isUnheard(node) ? DOWN : mark(0))).join(""),
    loss: links.map(levelOf).join(""),
    strained: [...links.keys()].filter((index) => directionsOf(links[index]).some(({ state }) => state !== "clear")),
    conflicts: [...nodes.keys()].filter((index) => !isUnheard(nodes[index]) && troubleOf(nodes[index])),
  };
  draw();

  const unheard = nodes.filter(isUnheard).length;
  const joinsLiving = (index) => !pairs[index].some((end) => isUnheard(nodes[end]));
  const bad = links.filter((link, index) => joinsLiving(index) && lossOf(link) >= BAD_LOSS)
    .sort((a, b) => b.cost - a.cost);
  const busy = links.flatMap(directionsOf).sort(worstFirst);
  const [full, overloaded] = ["full", "overloaded"].map((state) =>
    links.filter((link) => directionsOf(link).sort(worstFirst)[0]?.state === state).length);
  const label = (id) => nodes[places.get(id)].label;
  byId("facts").textContent = lines[0].graph.label;
  byId("moment").textContent = [
    `${counted(nodes.length - unheard, "router")} in this fragment`, `${number(unheard)} not heard`,
    counted(crowds.reduce((sum, crowd) => sum + crowd, 0), "phone"), counted(bad.length, "lossy or dead link"),
    `${number(full)} full`, `${number(overloaded)} overloaded`,
  ].join(" \u00b7 ");
  const troubled = nodes.filter(troubleOf).sort((a, b) => isUnheard(a) - isUnheard(b));
  list("troubled", troubled.map((node) => `${node.label}: ${troubleOf(node)}`));
  list("bad-links", bad.slice(0, 5 * LISTED).map((link) =>
    `${label(link.source)} \u2013 ${label(link.target)}: ${lossOf(link) === 1 ? "down" : `${percent(lossOf(link))} lost`}`));
  list("busy-links", busy.slice(0, 5 * LISTED).map((way) => `${label(way.from)} \u2192 ${label(way.to)}: ${trafficOf(way)}`));
  list("borders", nodes.filter((node) => node.properties.carries)
    .sort((a, b) => b.properties.carries.kbps_in - a.properties.carries.kbps_in)
    .map((node) => `${node.label}: ${[loadOf(node), troubleOf(node)].filter(Boolean).join(", ")}`));
  list("crowds", nodes.filter(phonesAt).sort((a, b) => phonesAt(b) - phonesAt(a)).slice(0, LISTED)
    .map((node) => `${node.label}: ${counted(phonesAt(node), "phone")}`));

  if (!nodes.some((node) => ["working", "ipv4_only", "doubtful"].includes(node.properties.uplink_state))) {
    showVerdict("broken", "No router reports a way out to the internet");
  } else if (troubled.length || overloaded || full) {
    showVerdict("void", [[troubled.length, "router", "in trouble"], [overloaded, "link", "overloaded"], [full, "link", "full"]]
      .filter(([count]) => count).map(([count, noun, state]) => `${counted(count, noun)} ${state}`).join(", "));
  } else {
    showVerdict("held", "No router reports trouble");
  }
}

async function follow() {
  try {
    if (!document.hidden) show(await ask("topology"));
  } catch (error) {
    showVerdict("broken", `This map is out of date: ${error.message}`);
  }
  setTimeout(follow, document.hidden ? 500 : Math.max(REFRESH_MS, nodes.length * REFRESH_MS_PER_ROUTER));
}

// Gives the routers to mark, and what to say.
async function search(what) {
  const router = nodes.find((node) => [node.label.toLowerCase(), node.id].includes(what.toLowerCase()));
  if (router) {
    const text = describe(nodes.indexOf(router));
    const [{ cause }] = await ask(`show?${router.id}`);
    return [[router.id], cause ? `${text}. The likeliest cause of bad service: ${cause.detail}.` : text];
  }
  if (!/^[0-9a-f:.-]+$/i.test(what)) return [[], `No router is called ${what}.`];
  const hops = await ask(`trace?${what}`);
  const last = hops.at(-1);
  if (!last) return [[], `No lease is known for ${what}.`];
  const [phone, place] = [`${last.address} (${last.phone})`, last.name ?? last.id];
  const text = last.outcome === "delivers" ? `${phone} is at ${place}, ${counted(last.hop, "hop")} from here.${radioOf(last)}${exitsOf(last)}`
      + heldBack("sends", last.way_out) + heldBack("receives", last.way_back)
    : `The trace to ${phone} ends at ${place}: ${last.outcome.replace("_", " ")}.`;
  return [(last.way_back?.length ? last.way_back : hops).map((hop) => hop.id), text];
}

function describe(index) {
  const node = nodes[index];
  const { phones, carries, exit, exit_name: exitName } = node.properties;
  return `${node.label}: ${[
    phones !== null && counted(phones, "phone"), exit && exit !== node.id && `exit ${exitName ?? exit}`,
    carries && `carries ${loadOf(node)}`, troubleOf(node),
  ].filter(Boolean).join(", ")}`;
}

const map = new DistrictMap(byId("map"), byId("tip"), describe);
byId("search").addEventListener("submit", async (event) => {
  event.preventDefault();
  const what = byId("what").value.trim();
  [trail, byId("found").textContent] = what ? await search(what).catch((error) => [[], error.message]) : [[], ""];
  draw();
  map.revealTrail();
});
byId("choose-streets").addEventListener("click", () => byId("streets").click());
byId("streets").addEventListener("change", async ({ target: { files: [file] } }) => {
  if (file) byId("found").textContent = await takeStreets(file).catch((error) => `${file.name} cannot be drawn: ${error.message}.`);
});
try {
  streets = JSON.parse(localStorage.streets ?? "[]");
} catch {
  // This browser allows no storage.
}
addEventListener("resize", draw);
byId("zoom-in").addEventListener("click", () => {
  map.zoomBy(2);
  map.revealTrail();
});
byId("zoom-out").addEventListener("click", () => map.zoomBy(0.5));
follow();
