// Draws the fleet at the slider's time. time_map.py describes the data.
const DEGREES = 180 / Math.PI;
const MAX_LABELED_COUNT = 100;  // With more satellites, only those in use have a label.
const HANDOFF_DISPLAY_S = 120;
const PLAY_SPEED = 120;  // simulated seconds in one second

async function decodeMap(base64) {
  const bytes = Uint8Array.from(atob(base64), character => character.charCodeAt(0));
  const stream = new Blob([bytes]).stream().pipeThrough(new DecompressionStream("deflate"));
  const data = await new Response(stream).json();
  let startMs = 0;
  data.contacts.starts_ms = data.contacts.start_steps_ms.map(stepMs => startMs += stepMs);
  return data;
}

// Returns the [x, y] of the point below a satellite, or null after its decay.
function locateSatellite(orbits, satellite, timeS) {
  const knot = Math.min(Math.round(timeS / orbits.interval_s), orbits.elements[satellite].length - 1);
  const elements = orbits.elements[satellite][knot];
  if (!elements) return null;
  const [eccentricity, inclination, ...angles] = elements;
  const elapsedS = timeS - knot * orbits.interval_s;
  const [node, perigee, meanAnomaly] = angles.map((angle, index) => angle + orbits.rates_rad_s[satellite][index] * elapsedS);
  let anomaly = meanAnomaly + 0.85 * eccentricity * Math.sign(Math.sin(meanAnomaly));
  for (let step = 0; step < 8; step++) {
    anomaly -= (anomaly - eccentricity * Math.sin(anomaly) - meanAnomaly) / (1 - eccentricity * Math.cos(anomaly));
  }
  const argument = perigee + Math.atan2(Math.sqrt(1 - eccentricity ** 2) * Math.sin(anomaly), Math.cos(anomaly) - eccentricity);
  const longitude = node + Math.atan2(Math.cos(inclination) * Math.sin(argument), Math.cos(argument));
  const latitude = Math.asin(Math.sin(inclination) * Math.sin(argument));
  return [Math.atan2(Math.sin(longitude), Math.cos(longitude)) * DEGREES, -latitude * DEGREES];
}

// Returns by satellite the relays that have a contact with it, unless a fault silences either.
function listRelaysInView(data, timeS) {
  const { starts_ms: startsMs, durations_ms: durationsMs, satellites, groups } = data.contacts;
  const [timeMs, relays] = [timeS * 1000, new Map()];
  const outages = data.outages.filter(([startS, endS]) => startS <= timeS && timeS < endS);
  const [silentSatellites, silentRelays] = [2, 3].map(column => new Set(outages.flatMap(outage => outage[column])));
  for (let row = 0; row < startsMs.length && startsMs[row] <= timeMs; row++) {
    if (timeMs >= startsMs[row] + durationsMs[row] || silentSatellites.has(satellites[row])) continue;
    for (const relay of data.groups[groups[row]].filter(relay => !silentRelays.has(relay))) {
      relays.set(satellites[row], (relays.get(satellites[row]) ?? new Set()).add(relay));
    }
  }
  const sortNumbers = numbers => [...numbers].sort((first, second) => first - second);
  return new Map(sortNumbers(relays.keys()).map(satellite => [satellite, sortNumbers(relays.get(satellite))]));
}

function formatRanges(numbers) {
  return numbers.map((number, index) => {
    const [isFirst, isLast] = [numbers[index - 1] !== number - 1, numbers[index + 1] !== number + 1];
    return isFirst ? `${index ? " " : ""}${number}` : isLast ? `-${number}` : "";
  }).join("");
}

function formatTime(timeS) {
  const [hours, minutes, seconds] = [timeS / 3600, timeS / 60 % 60, timeS % 60].map(Math.floor);
  return `${hours}:${String(minutes).padStart(2, "0")}:${String(seconds).padStart(2, "0")}`;
}

function addShape(parent, tag, attributes, text) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  if (text !== undefined) shape.textContent = text;
  return parent.appendChild(shape);
}

// Moves a label that would leave the map back inside it.
function addLabel(parent, attributes, text) {
  const label = addShape(parent, "text", attributes, text);
  const { x, width } = label.getBBox();
  label.setAttribute("x", attributes.x + Math.max(Math.min(180 - x - width, 0), -180 - x));
}

// A line that crosses the antimeridian leaves the map at one edge, and enters at the other.
function addLine(parent, [x1, y1], [x2, y2], className) {
  const shift = 360 * Math.round((x1 - x2) / 360);
  addShape(parent, "line", { x1, y1, x2: x2 + shift, y2, class: className });
  if (shift) addShape(parent, "line", { x1: x1 - shift, y1, x2, y2, class: className });
}

// Returns each relay's marker.
function drawGround(svg, data) {
  for (let x = -150; x < 180; x += 30) addShape(svg, "line", { x1: x, x2: x, y1: -90, y2: 90 });
  for (let y = -60; y < 90; y += 30) addShape(svg, "line", { x1: -180, x2: 180, y1: y, y2: y });
  for (const [name, x, latitude] of data.stations) {
    addLabel(svg, { x, y: 1 - latitude, dx: -1.2, class: "place" }, `▲ ${name}`);
  }
  for (const [name, x, latitude] of data.regions) {
    addLabel(svg, { x, y: 4.5 - latitude, "text-anchor": "middle", class: "place" }, name);
  }
  return data.relays.map(([cx, latitude], relay) => {
    const marker = addShape(svg, "circle", { cx, cy: -latitude, r: 0.6 });
    addShape(marker, "title", {}, `relay-${relay}`);
    return marker;
  });
}

function drawSatellites(layer, data, timeS, inView, aggregator, handoff) {
  const positions = new Map(data.satellite_names.map((_, satellite) =>
    [`satellite-${satellite}`, locateSatellite(data.orbits, satellite, timeS)]));
  for (const [satellite, relays] of inView) {
    const position = positions.get(`satellite-${satellite}`);
    const targets = new Map(relays.map(relay => [data.relay_regions[relay], data.relays[relay]]));
    for (const [x, latitude] of position ? targets.values() : []) addLine(layer, position, [x, -latitude], "link");
  }
  const ends = handoff ? [handoff.predecessor, handoff.successor].map(name => positions.get(name)) : [];
  if (ends.length && ends.every(Boolean)) addLine(layer, ...ends, "handoff");
  [...positions].forEach(([name, position], satellite) => {
    if (!position) return;
    const [x, y] = position;
    const className = name === aggregator ? "aggregator" : inView.has(satellite) ? "in-view" : "";
    const marker = addShape(layer, "circle", { cx: x, cy: y, r: name === aggregator ? 1.5 : className ? 0.9 : 0.5, class: className });
    addShape(marker, "title", {}, data.satellite_names[satellite]);
    if (name === aggregator || ends.includes(position) || (className ? inView : positions).size <= MAX_LABELED_COUNT) {
      const isInUse = name === aggregator || ends.includes(position);
      addLabel(layer, { x: x + 1.6, y: y + 1, class: className }, isInUse ? name : satellite);
    }
  });
}

async function startMap(controls) {
  const data = await decodeMap(controls.dataset.map);
  const [slider, output, svg, list] = ["input", "output", "svg", "ul"].map(tag => controls.parentElement.querySelector(tag));
  const getButton = name => controls.querySelector(`[name=${name}]`);
  const [relayMarkers, layer] = [drawGround(svg, data), addShape(svg, "g", {})];
  const handoffs = data.terms.slice(1).map(([timeS, , successor, cause], index) =>
    ({ timeS, successor, cause, predecessor: data.terms[index][2], number: index + 1 }));

  function drawTime(timeS) {
    const inView = listRelaysInView(data, timeS);
    const relays = new Set([...inView.values()].flat());
    relayMarkers.forEach((marker, relay) => marker.classList.toggle("in-view", relays.has(relay)));
    const aggregator = data.terms.findLast(([startS, endS]) => startS <= timeS && timeS <= endS)?.[2];
    const handoff = handoffs.findLast(item => item.timeS <= timeS);
    layer.replaceChildren();
    const isRecent = handoff && timeS - handoff.timeS <= HANDOFF_DISPLAY_S;
    if (data.orbits) drawSatellites(layer, data, timeS, inView, aggregator, isRecent ? handoff : null);
    const version = Math.max(data.commit_times_s.findLastIndex(commitS => commitS <= timeS), 0);
    output.textContent = `${formatTime(timeS)}: version ${version}, aggregator ${aggregator ?? "none"}`
      + (relayMarkers.length && timeS <= data.contacts.end_s ? `, ${relays.size} of ${relayMarkers.length} relays in view.` : ".")
      + (handoff ? ` Change ${handoff.number} of ${handoffs.length}: ${handoff.cause} from ${handoff.predecessor} to ${handoff.successor} at ${formatTime(handoff.timeS)}.` : "");
    list.replaceChildren(...[...inView].map(([satellite, members]) => Object.assign(document.createElement("li"),
      { textContent: `${data.satellite_names[satellite]}: relays ${formatRanges(members)}` })));
  }

  // A slider rounds its value, so the exact time is kept here.
  let [timeS, frame] = [0, null];

  function showTime(newTimeS) {
    slider.value = timeS = Math.min(newTimeS, data.end_s);
    drawTime(timeS);
  }

  function togglePlayback() {
    cancelAnimationFrame(frame);
    getButton("play").textContent = frame === null ? "Pause" : "Play";
    let lastMs = performance.now();
    frame = frame !== null ? null : requestAnimationFrame(function advanceTime() {
      const nowMs = performance.now();
      showTime(timeS + Math.min(nowMs - lastMs, 500) / 1000 * PLAY_SPEED);
      lastMs = nowMs;
      frame = requestAnimationFrame(advanceTime);
      if (timeS >= data.end_s) togglePlayback();
    });
  }

  slider.max = data.end_s;
  slider.addEventListener("input", () => showTime(Number(slider.value)));
  slider.addEventListener("keydown", event => {  // A key's default step would be 1% of the job.
    const direction = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
    if (!direction) return;
    event.preventDefault();
    showTime(Math.max(timeS + 10 * direction, 0));
  });
  getButton("play").addEventListener("click", togglePlayback);
  getButton("previous").addEventListener("click", () => showTime(handoffs.findLast(item => item.timeS < timeS)?.timeS ?? 0));
  getButton("next").addEventListener("click", () => showTime(handoffs.find(item => item.timeS > timeS)?.timeS ?? timeS));
  showTime(0);
}

const mapStarted = startMap(document.querySelector("[data-map]"));
