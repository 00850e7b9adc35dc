"""The last acts of a scene that carry its chip to another version, or through an archive. They record and do not judge."""
import asyncio, os, random, shutil, signal
from errands import Finale, finish, texts, token
from record import digest, save
from rig import ROOKERY, lose_power, now, send, slay

# It leaves out the files of the tickers, which run until the first upgrade ends them.
LISTING = (r"cd /; find root v tmp/audit ! -name 'tick*' -printf '%p %y %m %U %l %T@\n' -type f -printf '%p %n\n'; "
           "find root v tmp/audit ! -name 'tick*' -type f -exec cksum {} +; df --output=size,used v")
VOLUME = ["--volume", "kept:/v"]


class Upgrades(Finale):
    async def _fill(self):
        """Adds files and uncollected jobs, and returns what must then be found on the chip."""
        host, name, jobs = self.rig.hosts[0], token(), {}
        await self._must(host, "exec", "--", "sh", "-ec", f"mkdir /root/{name}; cd /root/{name}; head -c 3M /dev/urandom >a; ln a b; ln -s a c; chmod 640 a; chown 7 a; seq 200 | split -l1")
        size = self.rig.scene.get("volume_mib", 1) << 20
        await self._must(host, "volume", "create", "kept", "--quota", f"{random.randint(100, 999)}MiB")
        await self._must(host, "exec", *VOLUME, "--", "sh", "-ec", f"cd /v; [ -e large ] || head -c {size} /dev/urandom >large; ln large {name}; "
                         f"dd if=/dev/urandom of=large bs=5000 count=9 seek={random.randrange(size // 4500)} conv=notrunc")
        for status in (0, 3):
            job = await self._must(host, "exec", "--detach", "--", "sh", "-c", f"echo {name}; seq 20000; exit {status}")
            output = name + "\n" + "".join(f"{n}\n" for n in range(1, 20001))
            jobs[job.strip()] = [status, digest(output.encode())]
        # A client outside has left when this job writes, so then its changes are only on the chip.
        folder = f"{self.rig.machines[-1].folders}/{name}"
        save(folder, {"log": b"host\n", "old": b"moved"})
        text = f"until rm /tmp/{name} 2>/dev/null; do sleep 0.1; done; echo job >>log; mkdir d; mv old d/new; touch /tmp/{name}.done"
        job = await self._must(self.rig.machines[-1], "exec", "--detach", "--dir", folder, "--", "sh", "-c", text)
        jobs[job.strip()] = [0, digest(b"")]
        await self._must(host, "exec", "--", "sh", "-c", f"touch /tmp/{name}; until [ -e /tmp/{name}.done ]; do sleep 0.1; done")
        return dict(files=await self._must(host, "exec", *VOLUME, "--", "sh", "-c", LISTING), jobs=jobs, folder=folder)

    async def _must(self, host, *command):
        status, out, said = await host.ask(*command)
        if status != 0:
            raise RuntimeError(f"{command} ended with {status}: {said}")
        return out

    async def _read(self, op, right, **tags):
        """Starts the chip, and records what it has of `right`. That collects the jobs."""
        id, host, jobs = self.history.begin(op, **tags), self.rig.hosts[0], {}
        await self.rig.up()
        whole = await self.rig.whole()
        _, files, said = await host.ask("exec", *VOLUME, "--", "sh", "-c", LISTING)
        for job in right["jobs"]:
            status, out, complaint = await self.rig.machines[-1].ask("attach", job)
            said += complaint
            jobs[job] = [status, digest(out.encode())]
        differing = sorted(set(files.splitlines()) ^ set(right["files"].splitlines()))
        differing += sorted(texts(right["folder"]).items() ^ {("log", "host\njob\n"), ("d/new", "moved")})
        self.history.end(id, whole=bool(whole), said=said[-600:], differing=differing[:10], jobs=jobs, right=right["jobs"])
        return whole

    def _lose_power(self, hosts):
        lose_power(hosts, disks_first=random.random() < 0.5)
        for host in hosts:
            host.on = True

    async def _upgrade(self, interruption=None, after=0):
        """Runs `upgrade` on every host, and returns how each ended."""
        clients = [await host.client("upgrade", "--end-jobs") for host in self.rig.hosts]
        ends = asyncio.gather(*map(finish, clients))
        if interruption:
            await asyncio.wait([ends], timeout=after)
            victims = random.sample(clients, random.choice([1, len(clients)]))
            if interruption == "power":
                self._lose_power([c.machine for c in victims])
            else:
                send(signal.Signals[interruption], [c.pid for c in victims if c.returncode is None])
            await asyncio.wait([ends], timeout=3)  # the others may wait for a victim
            for client in clients:
                slay(client)
        return await ends

    async def _go_on_with(self, old, right):
        """Gives the old version one more job, which the next try must carry too. It may refuse, if the chip is already the new one's."""
        host, text = self.rig.hosts[0], token()
        new, self.rig.binary = self.rig.binary, old
        status, _, said = await host.ask("up")
        if status == 0:
            status, job, said = await host.ask("exec", "--detach", "echo", text)
        if status == 0:
            right["jobs"][job.strip()] = [0, digest(f"{text}\n".encode())]
        self.rig.binary = new
        return dict(status=status, said=said[-600:])

    def _lacked_room(self, ends):
        """Each round adds files. An upgrade may be refused for room only while the chip before last is kept, which its message must name."""
        return all(end["status"] != 0 for end in ends) and any("/previous, the chip before that, would make room" in end["said"] for end in ends)

    async def upgrades(self):
        """The chip goes to and fro between two versions. Each upgrade but the first is interrupted, and run again. The power may fail as soon as one has returned."""
        for agent in list(self.load.agents):
            await agent.finish()
        deadline, length = now() + float(os.environ.get("SECONDS_OF_UPGRADES") or self.rig.scene["seconds_of_upgrades"]), None
        while now() < deadline:
            right, tries = await self._fill(), []
            for host in self.rig.hosts:
                host.keep_logs()
            old = self.rig.binary
            self.rig.binary = os.environ["OTHER_ROOKERY"] if old == ROOKERY else ROOKERY
            for _ in range(random.randint(1, 2) if length else 0):
                interruption, after = random.choice(["power", "power", "SIGKILL", "SIGINT"]), random.uniform(0, length)
                tries.append(dict(interruption=interruption, after=after, ends=await self._upgrade(interruption, after)))
                if not self.rig.many and random.random() < 0.5:
                    tries[-1]["old"] = await self._go_on_with(old, right)
            began = now()
            ends = await self._upgrade()
            if self._lacked_room(ends):
                self.rig.binary = old
                if not await self._read("refused upgrade", right, last=ends):
                    return
                for host in self.rig.hosts:
                    shutil.rmtree(f"{host.state}/previous")
                continue
            length = ((length or now() - began) + now() - began) / 2
            if random.random() < 0.5:
                self._lose_power(self.rig.hosts)
            if not await self._read("upgrade", right, last=ends, tries=tries):
                return

    async def export(self):
        """The power fails as soon as `export` has returned. The chip is removed, and one of another size is made from the archive."""
        host, right = self.rig.hosts[0], await self._fill()
        archive = f"{host.folders}/archive"
        ends = [await finish(await host.client("export", archive))]
        self._lose_power([host])
        shutil.rmtree(host.state)
        ends.append(await finish(await host.client("up", "--from", archive, "--kernels", 3, "--host-memory", "2g")))
        await self._read("export", right, last=ends)
