package test

import "testing"

func TestAnImportOfManyFilesNeedsFewDescriptors(t *testing.T) {
	t.Parallel()
	onHost(t, t.TempDir(), `mkdir -p root/usr; for i in $(seq 6000); do echo $i >root/usr/$i; done
		ulimit -n 200; ROOKERY_HOME=$PWD/store `+rookery(t).Path+` image import many root`)
}
