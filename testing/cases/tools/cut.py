from rig import *
import socket, random, struct
class Net:
    """A proxy at each node's advertised address. Only connections of the processes in `tools` are harmed."""
    def __init__(s): s.tools={}
    def owner(s,port,dst):
        want=(":%04X"%port,":%04X"%dst)
        for f in ("tcp6","tcp"):
            for l in open("/proc/net/"+f):
                p=l.split()
                if p[1].endswith(want[0]) and p[2].endswith(want[1]):
                    for pid,rule in list(s.tools.items()):
                        try: fds=os.listdir("/proc/%d/fd"%pid)
                        except OSError: continue
                        for fd in fds:
                            try:
                                if os.readlink("/proc/%d/fd/%s"%(pid,fd))=="socket:[%s]"%p[9]: return rule
                            except OSError: pass
    def front(s,node):
        port=node.rig.ports(); node.advertise="127.0.0.1:%d"%port
        srv=socket.create_server(("127.0.0.1",port))
        def pump(a,b,rule,up):
            try:
                while d:=a.recv(65536):
                    v=rule(node,up,d) if rule else None
                    if v=="reset": break
                    if v=="drop":
                        while a.recv(65536): pass
                        break
                    b.sendall(d)
                    if v=="last": time.sleep(.002); break
            except OSError: pass
            for x in (a,b):
                try: x.shutdown(2)
                except OSError: pass
            a.close()
        def serve(a,peer):
            rule=s.owner(peer[1],port)
            try: b=socket.create_connection(("127.0.0.1",node.port))
            except OSError: return a.close()
            for x in (a,b): x.setsockopt(6,socket.TCP_NODELAY,1)
            threading.Thread(target=pump,args=(b,a,rule,False),daemon=True).start(); pump(a,b,rule,True)
        def accept():
            while True: threading.Thread(target=serve,args=srv.accept(),daemon=True).start()
        threading.Thread(target=accept,daemon=True).start()
    def tool(s,rig,rule,*args):
        log="t%s.log"%uuid.uuid4(); p=rig.spawn(log,*args); s.tools[p.pid]=rule
        p.said=lambda:" | ".join(l for l in rig.log(log).splitlines() if "MacAddr" not in l)
        return p
def fronted(rig,net,**k):
    c=Cluster(rig,**k)
    for n in c.nodes: net.front(n)
    c.seeds=["--seeds",",".join(v.advertise for v in c.voters)]
    return c
def voters(c):
    """The leader's members, each with whether it is still joining."""
    def leader():
        for v in c.voters:
            b=json.loads(v.request("GET","/v1/status")[1])
            if b.get("role")=="leader": return b
    return {v["id"]:v.get("joining",False) for v in until(leader,"a leader")["voters"]}
