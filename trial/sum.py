import sys,re
for b in open(sys.argv[1]).read().split('## ')[1:]:
    g=lambda p:(re.findall(p,b) or ['?'])[-1]
    st=re.findall(r'^[a-z][a-z\', ]+? +([\d.]+) +([\d.]+)$',b,re.M)
    print(b.split('\n')[0],'| p',g(r'p50 ([\d.]+)'),g(r' p99 ([\d.]+) p99.9'),g(r'p99.9 ([\d.]+)'),'| srv',g(r'servers ([\d.]+)'),'cli',g(r'clients ([\d.]+)'),'idle',g(r'([\d.]+) cores idle'),'st',g(r'([\d.]+) stolen'),'seg',g(r'([\d.]+) segments'),g('PASS|FAIL'))
    print('  ',' '.join(s[0] for s in st[:-1]),'|',g(r'(?m)^1 +(.*)'))
    print('   1%:',' '.join(s[1] for s in st[:-1]))
