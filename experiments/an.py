import sys,re,collections,statistics as st
R=collections.defaultdict(lambda:dict(n=0,dup=0,prov=0,push=0,late=0,first=None,done=None,seen=set(),gap=0,last=None,req=0,hub=0,env=None))
DU=collections.Counter(); pk=collections.Counter(); t0={}; peers=set()
rx=re.compile(r'msg="(-?[\d.]+) peer (\d+): ([^"]*)" (.*)')
for l in open(sys.argv[1]):
  m=rx.search(l)
  if not m: continue
  t=float(m[1]);p=int(m[2]);w=m[3]
  if t<0: continue
  peers.add(p)
  d=dict(x.split('=',1) for x in m[4].split() if '=' in x)
  if w.startswith('packet'): pk[w+(' big' if int(d['size'])>600 else '')]+=1; continue
  if 'order' not in d or 'kind' not in d: continue
  r=R[p,d['order']]
  if w=='message queued' and d['kind']=='0x32': r['req']+=1
  if w!='message received': continue
  if d['kind']=='0x33' and r['env'] is None: r['env']=t; t0[d['order']]=min(t0.get(d['order'],1e9),t)
  if d['kind']!='0x34': continue
  if r['done']: r['late']+=1; continue
  r['n']+=1; r['prov']+=int(d['size'])>1100; r['push']+=d['tag']=='0'; r['hub']+='wired' in d['from']
  k=(d['tag']=='0',d['from']); o=r.setdefault('by',{}).get(d['shard']); r['by'][d['shard']]=k
  if o: DU['push' if o[0] else 'req','push' if k[0] else 'req','same' if o[1]==k[1] else 'other']+=1
  r['dup']+=d['shard'] in r['seen']; r['seen'].add(d['shard'])
  if r['first'] is None: r['first']=t
  else: r['gap']+=max(0,t-r['last']-0.0100)
  r['last']=t
  if len(r['seen'])==64: r['done']=t
rows=[dict(p=k[0],o=k[1],T=r['done']-t0[k[1]],env=r['env']-t0[k[1]],first=r['first']-t0[k[1]],**{x:r[x] for x in 'gap dup prov push late req hub'.split()}) for k,r in R.items() if r['done'] and r['env']]
rows.sort(key=lambda r:r['T'])
f=lambda r:' '.join('%s=%s'%(k,round(v,3) if isinstance(v,float) else v) for k,v in r.items())
mean=lambda rs:f({k:float(st.mean(r[k] for r in rs)) for k in list(rows[0])[2:]})
print('all',mean(rows)); print('5%',mean(rows[-len(rows)//20:]))
for r in rows[-int(sys.argv[2]):]: print(f(r))
print({k:round(v/len(rows)) for k,v in pk.items()})
print(DU.most_common())
