project('check', 'c')
test('check', executable('check', 'check.c'))
