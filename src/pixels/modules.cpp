#include "pixels/modules.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <filesystem>
#include <stdexcept>

namespace touchline::pixels {
namespace {

/// Modules are beside the program in a build folder, and in lib/touchline once it is installed.
template <class Module>
const Module& load(std::string_view name) {
  const std::filesystem::path programs = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const std::string file = fmt::format("touchline-{}.so", name);
  const std::filesystem::path folder = exists(programs / file) ? programs : programs / "../lib/touchline";
  void* library = dlopen((folder / file).c_str(), RTLD_LAZY | RTLD_LOCAL);
  void* entry = library != nullptr ? dlsym(library, fmt::format("touchline_{}", name).c_str()) : nullptr;
  if (entry == nullptr) {
    throw std::runtime_error(fmt::format("the pixel compositor needs {} and the libraries that it uses: {}",
                                         file, dlerror()));  // NOLINT(concurrency-mt-unsafe): glibc's is safe
  }
  return *reinterpret_cast<const Module* (*)()>(entry)();
}

}  // namespace

const painter& load_painter() {
  static const auto& loaded = load<painter>("painter");
  return loaded;
}

const decoder& load_decoder() {
  static const auto& loaded = load<decoder>("decoder");
  return loaded;
}

}  // namespace touchline::pixels

#ifdef __SANITIZE_ADDRESS__
/// Fontconfig stores pointers as offsets, so all that it holds looks leaked.
extern "C" const char* __lsan_default_suppressions() {
  return "leak:libfontconfig\n";
}
#endif
