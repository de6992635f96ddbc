// Selects the view from the URL, and asks for credentials when the API does.

import { clearCredentials, hasCredentials, storeCredentials } from "./api.js";
import { clearBanner, showBanner } from "./banner.js";
import { showCluster } from "./cluster.js";
import { getElement, getInput } from "./dom.js";
import { initializeExplorer, showExplorer } from "./explorer.js";
import { createFragment, readState, updateState } from "./state.js";

let controller = new AbortController();

const VIEWS = ["logs", "patterns", "esql", "cluster"];

/**
 * Cancels the requests of the previous view.
 * @param {string} activeView One of `VIEWS`, or `sign-in`.
 */
function activateView(activeView) {
  controller.abort();
  controller = new AbortController();
  clearBanner();
  getElement("cluster-view").hidden = activeView !== "cluster";
  getElement("logs-view").hidden = ["cluster", "sign-in"].includes(activeView);
  getElement("logs-view").dataset.view = activeView;
  for (const view of VIEWS) {
    getElement(`${view}-link`).setAttribute("href", createFragment({ view }));
    getElement(`${view}-link`).ariaCurrent = view === activeView ? "page" : null;
  }
  getElement("sign-in").hidden = activeView !== "sign-in";
  getElement("sign-out").hidden = !hasCredentials();
}

function renderPage() {
  const state = readState();
  activateView(VIEWS.includes(state.view) ? state.view : "logs");
  if (state.view === "cluster") showCluster(controller.signal);
  else showExplorer(state, controller.signal);
}

addEventListener("unauthorized", (event) => {
  const wasRefused = hasCredentials();
  clearCredentials();
  activateView("sign-in");
  if (wasRefused)
    showBanner("error", "The credentials were refused.", /** @type {CustomEvent} */ (event).detail);
  getElement("secret").focus();
});

// Reloading discards everything that other credentials fetched.
getElement("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const [user, secret] = [getInput("user").value.trim(), getInput("secret").value];
  // An API key is sent as it is, and a header cannot hold every character.
  if (!user && /[^ -~]/.test(secret.trim())) {
    return showBanner(
      "error",
      "The API key is invalid.",
      "An encoded key has only ASCII characters. A password needs a user name.",
    );
  }
  storeCredentials(user, secret);
  location.reload();
};
getElement("sign-out").onclick = () => {
  clearCredentials();
  location.reload();
};

for (const view of VIEWS) {
  // The link lacks the text that was typed but not submitted.
  getElement(`${view}-link`).onclick = (event) => {
    if (getElement("logs-view").hidden || event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    updateState({ view });
  };
}

addEventListener("popstate", renderPage);
initializeExplorer();
renderPage();
