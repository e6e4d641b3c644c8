"""One run, from enrolment to the last outcome. It is called inside fresh namespaces."""

import asyncio
import os
import subprocess
from random import Random

from . import delay, orders, programs
from .faults import EPISODES, HEAL_S, Faults
from .keeper import GROUP
from .keeping import Keeping
from .namespaces import HOME, make_home
from .network import PORT, Network
from .node import Node
from .overload import Overload
from .record import Record
from .tour import Tour
from .traffic import Traffic

SITES = 4
PEERS = 5
GROUP_SIZES = {"ops": 9, "signed": 6, "medics": 5, "pair": 2}
LONGEST_HOLD_S = 30


def enrol(harrow, grants, victim):
    """Issues every credential, and returns the victim's revocation as the socket wants it."""

    def authority(*arguments):
        subprocess.run([harrow, "ca", *arguments], cwd=HOME, check=True, stdout=subprocess.DEVNULL)

    authority("init", "ca")
    for granted in set(grants.values()):
        names = [name for name in grants if grants[name] == granted]
        authority("issue", "ca", "--groups", ",".join((*granted, GROUP, programs.GROUP)), "--out", "keys", *names)
    authority("revoke", "ca", victim)
    return (HOME / f"{victim}.revocation").read_text().split()[1]


def site_of(ip):
    return f"site-{ip.split('.')[2]}"


def make_nodes(harrow, record, random, addresses, grants, given):
    nodes = {}
    for name, ip in addresses.items():
        command = [harrow, "node", "--credentials", HOME / "keys" / name, "--listen", f"{ip}:{PORT}"]
        command += ["--signed-groups", "signed", *([] if given.no_labels else ["--site", site_of(ip)])]
        for peer in random.sample([other for other in addresses.values() if other != ip], PEERS):
            command += ["--peer", f"{peer}:{PORT}"]
        log = given.out / f"{name}.log"
        log.write_text("")
        nodes[name] = Node(record, name, command, HOME, log, grants[name], random.choice([1, 1, 1, 1, 2, 3]))
    return nodes


async def observe(record, nodes):
    """Asks what each node knows to be revoked and whom it names, and notes when it or the recorder ran late."""
    while True:
        for node in nodes.values():
            for client in node.attached():
                client.request("status")
            node.note_starvation()
            before = record.now()
            await asyncio.sleep(0.05)
            if (late := record.now() - before - 0.05) > 0.05:
                record.add("lag", ms=round(late * 1000), load=round(os.getloadavg()[0]))


async def drain(record, nodes):
    end = record.now() + LONGEST_HOLD_S + HEAL_S
    while record.now() < end and any(each.open_sends for node in nodes.values() for each in node.attached()):
        await asyncio.sleep(0.1)
    await asyncio.sleep(2)


async def play(harrow, given):
    given.out.mkdir(parents=True, exist_ok=True)
    make_home()
    random = Random(given.seed)
    addresses = {f"n{index:02}": f"10.0.{index % SITES}.{index + 1}" for index in range(given.nodes)}
    names = list(addresses)
    groups = {"all": names} | {group: random.sample(names, size) for group, size in GROUP_SIZES.items()}
    grants = {name: tuple(group for group in groups if name in groups[group]) for name in names}
    victim = random.choice(groups["ops"])
    statement = enrol(harrow, grants, victim)

    record = Record(given.out / "record.jsonl")
    places = {"sites": {name: site_of(ip) for name, ip in addresses.items()}, "labelled": not given.no_labels}
    record.add("plan", seed=given.seed, grants=grants, round_trip_ms=given.rtt, loss_percent=given.loss, **places)
    network = Network(record, addresses, given.loss)
    sites = [f"10.0.{site}.0/24" for site in range(SITES)]
    set_uplinks = delay.start(sites, given.rtt, given.uplink) if given.rtt else None
    nodes = make_nodes(harrow, record, random, addresses, grants, given)
    await asyncio.gather(*(node.start() for node in nodes.values()))
    for node in nodes.values():
        for group in groups.keys() - set(node.groups):
            node.clients[0].request("join", group=group)

    traffic = Traffic(record, Random(random.random()), nodes, groups, given.rate, given.mixed)
    # It has draws of its own, so that it changes no seed's faults. The victim's values would go with it.
    sockets = {name: node.socket for name, node in nodes.items() if name != victim}
    keeping = Keeping(record, Random(f"keeping {given.seed}"), harrow, sockets)
    tour = Tour(record, random, nodes, network, keeping)
    ordering = orders.Orders(record, Random(f"orders {given.seed}"), sockets, None if given.untimed else given.calm)
    for node in nodes.values():
        node.on_lost_disk = [keeping.on_lost_disk, ordering.on_lost_disk]
    async with asyncio.TaskGroup() as running:
        running.create_task(keeping.flow())
        running.create_task(ordering.flow())
        background = [running.create_task(traffic.flow()), running.create_task(observe(record, nodes))]
        if given.untimed:
            await tour.play()
        else:
            await asyncio.sleep(HEAL_S)
            for node in nodes.values():
                node.copy_disk()
            overload = Overload(record, traffic, given.uplink, set_uplinks)
            faults = Faults(record, random, nodes, network, traffic, overload, (victim, statement))
            deck = given.only or [each for each in EPISODES if given.rtt or each != "full_uplinks"]
            await faults.play(given.seconds, deck)
        for task in background:
            task.cancel()
        keeping.end()
        ordering.end()
    await (tour.read_to_the_end() if given.untimed else drain(record, nodes))

    for node in nodes.values():
        node.search_disk()
    record.add("end", **network.counters())
    await asyncio.gather(*(node.kill() for node in nodes.values()))
    record.close()
