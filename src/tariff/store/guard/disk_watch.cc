#include "tariff/store/guard/disk_watch.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "tariff/disk/descriptor.h"
#include "tariff/net/errands.h"

namespace tariff::store {

// A new time on the folder needs no room, and leaves no file.
void DiskWatch::FlushWorkingFolder() {
  const Descriptor folder(open(".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (folder && futimens(folder.get(), nullptr) == 0) fsync(folder.get());
}

void DiskWatch::Tick(Time now) {
  if (now < began_at_ + kPeriod || writing_->exchange(true)) return;
  began_at_ = now;
  RunErrand([write = write_, writing = writing_] {
    write();
    *writing = false;
  });
}

}  // namespace tariff::store
