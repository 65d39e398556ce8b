"""The console's page, in a real browser."""

import os
import signal

from browser import Browser
from support import PORT, Case, eventually, run

OVERFLOWS = "[document.documentElement, ...document.querySelectorAll('dd')].some((it) => it.scrollWidth > it.clientWidth)"


class Console(Case):
    def signal(self, node: int, number: int) -> None:
        os.kill(int((self.scratch / f"data/node-{node}/pid").read_text()), number)

    def test_the_page_fits_sorts_and_says_when_it_is_stale(self) -> None:
        self.start_cluster(4)
        browser = Browser(self.scratch / "profile")
        self.addCleanup(browser.close)
        browser.resize(1280, 800)
        browser.call("Page.navigate", url=f"http://127.0.0.1:{PORT + 4000}/")
        eventually(lambda: browser.text("health").startswith("All partitions are serving"))

        # As long as a figure gets.
        longest = "document.getElementById('survives').innerHTML = 'a machine<small>1023.9 MiB short</small>'"
        for width in [400, 1024, 1280]:
            browser.resize(width, 800)
            assert not browser.evaluate(f"{longest}; {OVERFLOWS}"), width

        for statement in ["SELECT pg_sleep(0.5)", *["SELECT '<b>' AS \"<i>often\""] * 5]:
            self.sql(statement)
        for order, first in [("calls_a_second", 'SELECT $1 AS "<i>often"'), ("longest_ms", "SELECT pg_sleep")]:
            browser.evaluate(f"document.querySelector('button[value={order}]').click()")
            eventually(lambda first=first: browser.text("statements").strip().startswith(first))

        eventually(lambda: "no archive" in browser.text("archive"))
        selected = browser.evaluate("getSelection().selectAllChildren(document.querySelector('#statements td')); `${getSelection()}`")
        seen_at = browser.text("source")
        eventually(lambda: browser.text("source") != seen_at)
        assert selected and browser.evaluate("`${getSelection()}`") == selected
        browser.evaluate("getSelection().empty()")
        numbers = "import('/console/canvas.js').then((it) => [6290, 0.00000467, 0].map(it.plain))"
        assert browser.evaluate(numbers) == ["6,290", "<0.01", "0"]

        def failures_turn_the_banner_red() -> None:
            run("psql", "-X", "-h", "127.0.0.1", "-p", PORT, "-U", "shardline", *["-cSELECT 1 / 0"] * 40, "-cSELECT")
            assert "most often with 22012" in browser.text("health")
            assert browser.evaluate("document.getElementById('health').className") == "bad"

        eventually(failures_turn_the_banner_red)

        browser.evaluate("window.realFetch = fetch; fetch = async () => new Response('', {status: 401})")
        eventually(lambda: browser.text("health").startswith("This node refuses the token"))
        browser.evaluate("fetch = realFetch")

        self.signal(3, signal.SIGKILL)
        eventually(lambda: browser.text("health").startswith("node-3 does not answer"))

        self.signal(0, signal.SIGSTOP)
        self.addCleanup(self.signal, 0, signal.SIGCONT)
        eventually(lambda: browser.text("health").startswith("This node does not answer"))
        browser.evaluate("dispatchEvent(new Event('resize'))")
        assert browser.text("health").startswith("This node does not answer")
