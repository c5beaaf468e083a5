// Fetches this page again, and replaces the parts that have changed.
const REFRESH_INTERVAL_MS = 2000;
const sources = new WeakMap();  // by element: its HTML as the server sent it

function replaceParts(main) {
  const current = document.querySelector("main");
  const previous = new Map([...current.children].map(part => [part.id, part]));
  const parts = [...main.children].map(part => {
    const old = previous.get(part.id);
    if (old && sources.get(old) === part.outerHTML) return old;
    sources.set(part, part.outerHTML);
    if (!old) return part;
    const sorted = old.querySelector("th[aria-sort]");
    const header = sorted && part.querySelectorAll("th")[sorted.cellIndex];
    if (header) sortTable(header, sorted.getAttribute("aria-sort"));
    const { scrollLeft, scrollTop } = old.querySelector(".scroll") ?? {};
    old.replaceWith(part);
    part.querySelector(".scroll")?.scrollTo(scrollLeft, scrollTop);
    return part;
  });
  const isSame = parts.length === current.children.length && parts.every((part, index) => part === current.children[index]);
  if (!isSame) current.replaceChildren(...parts);
}

function showFailure(reason) {
  let notice = document.getElementById("failure");
  if (!notice) {
    notice = Object.assign(document.createElement("p"), { id: "failure", className: "notice" });
    document.querySelector("main").before(notice);
  }
  notice.textContent = `This page is not up to date: ${reason}`;
}

async function refreshPage() {
  if (!document.hidden) {
    try {
      const response = await fetch(location.pathname);
      const text = await response.text();
      if (response.ok) {
        replaceParts(new DOMParser().parseFromString(text, "text/html").querySelector("main"));
        document.getElementById("failure")?.remove();
      } else {
        showFailure(text);
      }
    } catch {
      showFailure("orbitsplit watch does not answer.");
    }
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

setTimeout(refreshPage, REFRESH_INTERVAL_MS);
