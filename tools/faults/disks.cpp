#include "faults/disks.h"

#include "ctl/child_process.h"

namespace touchline::faults {
namespace {

namespace fs = std::filesystem;

fs::path copy_of(const fs::path& data_dir) {
  return data_dir.parent_path() / ("." + data_dir.filename().string() + ".earlier");
}

template <class Step>
std::string problem_of(Step step) {
  try {
    step();
    return "";
  } catch (const std::exception& error) {
    return error.what();
  }
}

}  // namespace

std::string wipe_disk(const fs::path& data_dir) {
  return problem_of([&] {
    fs::remove_all(data_dir);
    fs::create_directories(data_dir);
  });
}

std::string remember_disk(const fs::path& data_dir) {
  return problem_of([&] {
    fs::remove_all(copy_of(data_dir));
    // cp skips the holes in preallocated logs, which keeps the freeze short.
    if (ctl::child_process({{"cp", "--archive", "--", data_dir, copy_of(data_dir)}}).wait() != 0) {
      fs::remove_all(copy_of(data_dir));
      throw std::runtime_error("could not copy " + data_dir.string());
    }
  });
}

std::string roll_disk_back(const fs::path& data_dir) {
  return problem_of([&] {
    if (!fs::exists(copy_of(data_dir))) {
      throw std::runtime_error("no earlier copy of " + data_dir.string() + " was kept, so it is unchanged");
    }
    fs::remove_all(data_dir);
    fs::rename(copy_of(data_dir), data_dir);
  });
}

}  // namespace touchline::faults
