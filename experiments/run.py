import sys,os,json,subprocess as sp,statistics as st
from concurrent.futures import ThreadPoolExecutor as P
SC={'b':('burst.json',[],'large'),'f':('fl.json',['--scale','0.016'],'large'),'H':('hub2.json',[],'large'),'h':('hub.json',[],'large'),'s':('small.json',[],'small'),'F':('fl.json',['--scale','0.016'],'small')}
which,seeds=sys.argv[1],sys.argv[2].split(',')
def go(a):
  k,cfg,seed=a; f,x,_=SC[k]
  env=dict(os.environ,**dict(c.split('=') for c in cfg.split() if '=' in c))
  return json.loads(sp.run([env.get('LAB','./labx'),'simulate',f,'--json','--workers','1','--seed',seed]+x,env=env,capture_output=True).stdout)
with P(int(os.environ.get('J',6))) as p:
  jobs=[(k,c,[p.submit(go,(k,c,s)) for s in (seeds[:1] if k=='h' else seeds)]) for k in which for c in sys.argv[3:]]
  for k,c,fs in jobs:
    rs=[f.result() for f in fs]; out=[]; key=SC[k][2]+'_ms'
    for i,g in enumerate(rs[0]['groups']):
      if not g[key]['count'] or g['name'] in('satellite','router_4g'): continue
      m=lambda f:st.mean(f(r['groups'][i]) for r in rs)
      out.append('%s %d/%d/%s tx%d rx%d p%d'%(g['name'][:4],m(lambda g:g[key]['p50']),m(lambda g:g[key]['p99']),','.join('%d'%r['groups'][i][key]['max'] for r in rs),m(lambda g:g['sent_bytes'])/1e3,m(lambda g:g['received_bytes'])/1e3,m(lambda g:g['sent_packet_count'])))
    print(k,'[%s]'%c,' | '.join(out),'' if all(r['passed'] for r in rs) else 'FAILED',flush=True)
