# Installs the packages in the working folder, over their own files. It says nothing if all goes well.
export DEBIAN_FRONTEND=noninteractive
log=/tmp/install.log
dpkg="dpkg --force-depends --force-confnew --force-unsafe-io"

# Other packages' scripts take for granted the users, the links and the awk that these three make.
if ! $dpkg --install base-passwd_* base-files_* mawk_* >$log 2>&1; then
	tail -n 20 $log
	exit 1
fi

# A script that runs before unpacking may want a package to be configured, so those that fail get another try.
$dpkg --unpack --skip-same-version ./*.deb >$log 2>&1
unpacked=$?
$dpkg --configure --pending >>$log 2>&1 && [ $unpacked = 0 ] && exit
$dpkg --unpack --skip-same-version ./*.deb >$log 2>&1 && $dpkg --configure --pending >$log 2>&1 && exit

echo "the image has the files of every package, but dpkg could not finish with some:"
grep -v '^\(Setting up\|Processing\|Selecting\|dpkg: version .* already installed\)' $log | tail -n 20
