import { h, redraw } from "./dom.js";

/** Runs a page's work, and shows how it ended. */
export class Task {
  #running = 0;
  #outcome = null;
  #topic;
  #endedOn;

  /** An outcome is shown only while topic() gives what it gave when the work ended. */
  constructor(topic = () => null) {
    this.#topic = topic;
  }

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
    this.#endedOn = this.#topic();
    this.#running--;
    redraw();
  }

  notice() {
    if (this.#topic() !== this.#endedOn) this.#outcome = null;
    return this.#outcome;
  }
}
