import { h, redraw } from "./dom.js";

/** Runs a page's work, and shows how it ended. */
export class Task {
  #running = 0;
  #outcome = null;

  get busy() {
    return this.#running > 0;
  }

  /** What work resolves to, if anything, is shown as good news. */
  async run(work) {
    this.#running++;
    this.#outcome = null;
    redraw();
    try {
      const news = await work();
      if (news) this.#outcome = h("p.notice.good", { role: "status" }, news);
    } catch (error) {
      this.#outcome = h("p.notice.bad", { role: "alert" }, error.message[0].toUpperCase() + error.message.slice(1));
    }
    this.#running--;
    redraw();
  }

  notice() {
    return this.#outcome;
  }
}
