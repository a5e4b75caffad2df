# Cross-builds with Debian's compilers against libraries made by ./sysroot. Pass -DCROSS_TRIPLE and -DCROSS_ROOT.
# Programs are static, so that they run on a router with any C library, and under qemu-user as they are.
list(APPEND CMAKE_TRY_COMPILE_PLATFORM_VARIABLES CROSS_TRIPLE CROSS_ROOT)
string(REGEX REPLACE "-.*" "" CMAKE_SYSTEM_PROCESSOR ${CROSS_TRIPLE})
set(CMAKE_SYSTEM_NAME Linux)
set(CMAKE_C_COMPILER ${CROSS_TRIPLE}-gcc)
set(CMAKE_CXX_COMPILER ${CROSS_TRIPLE}-g++)
set(CMAKE_CROSSCOMPILING_EMULATOR qemu-${CMAKE_SYSTEM_PROCESSOR})

set(CMAKE_PREFIX_PATH ${CROSS_ROOT} /usr/${CROSS_TRIPLE})
set(CMAKE_FIND_ROOT_PATH ${CROSS_ROOT})
set(CMAKE_FIND_ROOT_PATH_MODE_LIBRARY ONLY)
set(ENV{PKG_CONFIG_LIBDIR} ${CROSS_ROOT}/lib/pkgconfig:/usr/share/pkgconfig)
set(PKG_CONFIG_ARGN --static)

# Header-only libraries come from /usr/include, which these compilers search last.
set(CMAKE_CXX_FLAGS_INIT "-isystem ${CROSS_ROOT}/include -Wno-psabi")
set(CMAKE_EXE_LINKER_FLAGS_INIT "-static -L${CROSS_ROOT}/lib")
set(CMAKE_CXX_STANDARD_LIBRARIES -latomic)
