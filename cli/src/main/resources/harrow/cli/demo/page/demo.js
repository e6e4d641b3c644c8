// The switch for the link between the two sites.
const uplink = /** @type {HTMLElement} */ (document.getElementById("uplink"));
const lever = /** @type {HTMLButtonElement} */ (document.getElementById("switch"));

/** @param {Promise<Response>} request */
async function show(request) {
  const response = await request.catch(() => undefined);
  lever.disabled = !response?.ok;
  if (!response?.ok) {
    uplink.textContent = "The demo has ended";
    return;
  }
  const isCut = document.body.classList.toggle("cut", (await response.text()).trim() === "cut");
  uplink.textContent = isCut ? "The uplink is cut" : "The uplink is up";
  lever.textContent = isCut ? "Heal the link" : "Cut the valley off";
}

lever.addEventListener("click", () => {
  const order = document.body.classList.contains("cut") ? "heal" : "cut";
  void show(fetch(order, { method: "POST", headers: { "content-type": "application/json" } }));
});
void show(fetch("uplink"));
